// Prints the tables of docs/peers.md from one result on each line, and draws the picture:
// `node report.js RESULTS PICTURE`.

import fs from "node:fs";
import { number, picture } from "./rig/picture.js";
import { quantile } from "./rig/figures.js";

const NAMES = { decant: "Decant", pekko: "Pekko", restate: "Restate" };
const sum = (values) => values.reduce((total, value) => total + value, 0);

/** A message that was never answered has an endless delay, which JSON writes as null. */
const lines = fs.readFileSync(process.argv[2], "utf8").trim().split("\n");
const runs = lines.map((line) => JSON.parse(line, (_, value) => value ?? Infinity));
const systems = Object.entries(NAMES)
  .map(([system, name]) => ({ name, runs: runs.filter((run) => run.system === system) }))
  .filter(({ runs }) => runs.length > 0);

const FIGURES = {
  "quiet: median delay, ms": (run) => run.quiet.p50_ms,
  "quiet: p99 delay, ms": (run) => run.quiet.p99_ms,
  "quiet: the main number's control, ms": (run) => run.quiet.main_ms,
  "**removal: main number, ms**": (run) => run.removal.main_ms,
  "removal: worst delay, ms": (run) => run.removal.worst_ms,
  "removal: until the node is off, s": (run) => run.removal.seconds,
  "removal: players who reconnected": (run) => run.removal.reconnects,
  "**kill: worst delay, ms**": (run) => run.kill.worst_ms,
  "kill: players who reconnected": (run) => run.kill.reconnects,
  "lost, repeated or reordered": (run) => run.lost + run.repeated + run.reordered,
  "never answered": (run) => run.unanswered,
  "CPU for a message, µs": (run) => sum(Object.values(run.cpu_us)),
};
const CONDITIONS = {
  "the machine's load average": (run) => run.machine.load,
  "steal time, %": (run) => run.machine.steal_percent,
  "the latest that a message was sent, in the removal, ms": (run) => run.removal.generator_lag_ms,
};

function table(title, rows) {
  const row = (cells) => console.log(`| ${cells.join(" | ")} |`);
  row([title, ...systems.map(({ name }) => name)]);
  row(["---", ...systems.map(() => "---")]);
  for (const [name, figure] of Object.entries(rows)) {
    row([name, ...systems.map(({ runs }) => runs.map((run) => number(figure(run))).join(" / "))]);
  }
  console.log();
}

table("each run", FIGURES);
table("beside each run", CONDITIONS);

const panel = (title, unit, figure) => ({
  title,
  unit,
  bars: systems.map(({ name, runs }) => ({ name, runs: runs.map(figure), median: quantile(runs.map(figure), 0.5) })),
});
const panels = [
  panel("A node is removed: the worst wait of a busy player", "ms", (run) => run.removal.main_ms),
  panel("A node is removed: players who must reconnect", "", (run) => run.removal.reconnects),
  panel("A node is killed: the worst wait of any player", "s", (run) => run.kill.worst_ms / 1000),
  panel("Nothing happens: the median wait", "ms", (run) => run.quiet.p50_ms),
];
fs.writeFileSync(process.argv[3], picture(panels));
