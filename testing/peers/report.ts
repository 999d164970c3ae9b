// Prints the tables from one result on each line, and draws the picture: `node report.ts RESULTS PICTURE [PAGE]`.
// With PAGE, which is the README.md beside this file, the tables replace what stands between its markers.

import fs from "node:fs";
import { quantile, sum } from "./rig/figures.js";
import { number, picture } from "./rig/picture.js";

type Cores = { players: number } & Record<string, number>;
/** A run whose load is `top` has the last two fields, and any other has the three before them. */
type Run = Record<"system" | "load" | "commit" | "machine", string> &
  Record<"lost" | "repeated" | "reordered" | "unanswered" | "steal_percent", number> & {
    quiet: Record<"answers_per_s" | "p50_ms" | "p99_ms" | "main_ms", number> & { cores: Cores };
    removal: Record<"seconds" | "main_ms" | "worst_ms" | "reconnects" | "lag_ms", number>;
    kill: Record<"worst_ms" | "reconnects", number>;
    flat_out: { rate: number; cores: Cores };
    carried: Record<"rate" | "p50_ms" | "p99_ms", number>;
  };
type Figure = (run: Run) => number;
/** A row that says which way is better gets a verdict. */
type Row = [name: string, figure: Figure, better?: "less" | "more"];
type System = { name: string; runs: Run[] };

const NAMES = { decant: "Decant", pekko: "Pekko", restate: "Restate" };
const cpuUs = (cores: Cores, rate: number) => (1e6 * (sum(Object.values(cores)) - cores.players)) / rate;

const CHECKS: Row[] = [
  ["lost, repeated or reordered", (run) => run.lost + run.repeated + run.reordered],
  ["never answered", (run) => run.unanswered],
  ["time that the host took, %", (run) => run.steal_percent],
];
const AT_THE_TOP: Row[] = [
  ["**flat out: answers a second**", (run) => run.flat_out.rate, "more"],
  ["flat out: CPU for a message, µs", (run) => cpuUs(run.flat_out.cores, run.flat_out.rate), "less"],
  ["flat out: the servers' cores", (run) => cpuUs(run.flat_out.cores, 1e6)],
  ["flat out: the players' cores", (run) => run.flat_out.cores.players],
  ["**carried: messages a second**", (run) => run.carried.rate, "more"],
  ["carried: p99 delay, ms", (run) => run.carried.p99_ms],
];
const AT_A_LOAD: Row[] = [
  ["quiet: median delay, ms", (run) => run.quiet.p50_ms, "less"],
  ["quiet: p99 delay, ms", (run) => run.quiet.p99_ms, "less"],
  ["quiet: the main number's control, ms", (run) => run.quiet.main_ms, "less"],
  ["quiet: CPU for a message, µs", (run) => cpuUs(run.quiet.cores, run.quiet.answers_per_s), "less"],
  ["**removal: main number, ms**", (run) => run.removal.main_ms, "less"],
  ["removal: worst delay, ms", (run) => run.removal.worst_ms, "less"],
  ["removal: until the node is off, s", (run) => run.removal.seconds, "less"],
  ["removal: players who reconnected", (run) => run.removal.reconnects, "less"],
  ["**kill: worst delay, ms**", (run) => run.kill.worst_ms, "less"],
  ["kill: players who reconnected", (run) => run.kill.reconnects, "less"],
  ["the latest that a message was sent, in the removal, ms", (run) => run.removal.lag_ms],
];

const [results, pictureFile, page] = process.argv.slice(2);
const lines = fs.readFileSync(results, "utf8").trim().split("\n");
/** A message that was never answered has an endless delay, which JSON writes as null. */
const runs: Run[] = lines.map((line) => JSON.parse(line, (_, value) => value ?? Infinity));
const loads = distinct(runs.map((run) => run.load));

const commits = distinct(runs.filter((run) => run.system === "decant").map((run) => run.commit));
const machines = distinct(runs.map((run) => run.machine));
const version = commits.length > 0 ? `Decant ran at ${commits.join(" and ")}. ` : "";
const origin = `${version}The servers had ${machines.join(" or ")}.`;
const tables = [origin, ...loads.map(table)].join("\n\n");
console.log(tables);
if (page) {
  const marked = /(?<=<!-- figures -->\n).*(?=<!-- end of figures -->)/s;
  fs.writeFileSync(page, fs.readFileSync(page, "utf8").replace(marked, `${tables}\n`));
}
const pictured = loads.find((load) => load !== "top");
const panels = [
  panel(pictured, "A node is removed: the worst wait of a busy player", "ms", (run) => run.removal.main_ms),
  panel(pictured, "A node is killed: the worst wait of any player", "s", (run) => run.kill.worst_ms / 1000),
  panel(pictured, "Nothing happens: the median wait", "ms", (run) => run.quiet.p50_ms),
  panel("top", "Flat out: answers a second", "", (run) => run.flat_out.rate),
];
fs.writeFileSync(pictureFile, picture(panels.filter(({ bars }) => bars.length > 0)));

function distinct(values: string[]) {
  return [...new Set(values)];
}

function systemsAt(load?: string): System[] {
  return Object.entries(NAMES)
    .map(([system, name]) => ({ name, runs: runs.filter((run) => run.system === system && run.load === load) }))
    .filter(({ runs }) => runs.length > 0);
}

/** Of an even number of runs, the mean of the middle two. */
function median({ runs }: System, figure: Figure): number {
  return (quantile(runs.map(figure), 0.5) + quantile(runs.map(figure), 0.501)) / 2;
}

function table(load: string) {
  const systems = systemsAt(load);
  const title = load === "top" ? "top rates" : `at ${number(Number(load))} messages a second`;
  const head = [title, ...systems.map(({ name }) => name), "is Decant twice as good?"];
  const body = [...(load === "top" ? AT_THE_TOP : AT_A_LOAD), ...CHECKS].map((row) => [
    row[0],
    ...systems.map(({ runs }) => runs.map(row[1]).map(number).join(" / ")),
    verdict(systems, row),
  ]);
  return [head, head.map(() => "---"), ...body].map((cells) => `| ${cells.join(" | ")} |`).join("\n");
}

/** Sets Decant's median against that of the best peer. */
function verdict(systems: System[], [, figure, better]: Row) {
  if (!better || systems[0].name !== NAMES.decant || systems.length === 1) return "";
  const [ours, ...peers] = systems.map((system) => median(system, figure));
  const times = better === "less" ? Math.min(...peers) / ours : ours / Math.max(...peers);
  const word = times >= 2 ? "yes" : "**no**";
  return Number.isFinite(times) ? `${word}, ${number(Math.floor(10 * times) / 10)} times` : word;
}

function panel(load: string | undefined, title: string, unit: string, figure: Figure) {
  const bar = (system: System) => ({
    name: system.name,
    runs: system.runs.map(figure),
    median: median(system, figure),
  });
  return { title, unit, bars: systemsAt(load).map(bar) };
}
