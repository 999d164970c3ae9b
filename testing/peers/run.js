// One run of one system: `node run.js SYSTEM LOAD FOLDER DISKS`. LOAD is the messages a second at which a node is
// removed and another killed, or `top` to find the top rate. It needs namespaces of its own, which `compare` gives it.

// @ts-check
import assert from "node:assert";
import fs from "node:fs";
import os from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { added, felt, sum } from "./rig/figures.js";
import { Generators } from "./rig/generators.ts";
import { now } from "./rig/load.js";
import { Machines, prioritize, SERVER_CORES } from "./rig/machines.js";

/** @import { Span } from "./rig/generator.ts" */

const NODES = 5;
const [PROBES, OTHERS, WARMERS] = [100, 4900, 400];
const PROBE_RATE = 5;
/** A system carries a rate if its p99 stays under this. */
const CARRIED_P99_MS = 250;

const [system, load, folder, disks] = process.argv.slice(2);
const { start, WARM_UP } = await import(`./${system}/cluster.js`);
assert(load === "top" || Number(load) > PROBES * PROBE_RATE, `a load is "top" or above ${PROBES * PROBE_RATE}`);
fs.mkdirSync(folder, { recursive: true });
setTimeout(() => assert.fail(`the run is stuck; its logs are in ${folder}`), 800_000);

const machines = new Machines(disks, folder);
const nodes = machines.nodes(NODES + WARM_UP.removals);
const generators = new Generators(system, os.availableParallelism());
/** Has `access`, with which players reach it, and `remove(node)`, which ends the node's process. */
const cluster = await step("starting", () => start(machines, nodes));
await generators.all("reach", cluster.access);

await generators.all("join", "warmer", PROBES + OTHERS, WARMERS);
prioritize();
await step("warming up", () => generators.all("warm", WARM_UP.messages));
await step("joining", () => generators.all("join", "probe", 0, PROBES));
await generators.all("join", "other", PROBES, OTHERS);
while (nodes.length > NODES) {
  await step("rehearsing a removal", () => Promise.all([generators.all("warm", 20_000), remove()]));
}
// Every player sends once, which wakes the actors that the rehearsal stopped.
await generators.all("stop");
prioritize();

const ticksBefore = machineTicks();
const figures = load === "top" ? await findTopRate() : await removeAndKill(Number(load));
const ticksAfter = machineTicks();
const result = {
  system,
  load,
  commit: process.env.COMMIT,
  ...added(await generators.all("errors")),
  ...figures,
  machine: `${SERVER_CORES} of ${os.cpus().length} cores (${os.cpus()[0].model})`,
  steal_percent: (100 * (ticksAfter.steal - ticksBefore.steal)) / (ticksAfter.all - ticksBefore.all),
};
const line = JSON.stringify(result, (_, value) => (typeof value === "number" ? Number(value.toPrecision(4)) : value));
fs.writeFileSync(`${folder}/result.json`, `${line}\n`);
process.exit(0);

/** Lets every player send as fast as answers come. Then lowers that rate, now on schedule, until it is carried. */
async function findTopRate() {
  const sending = generators.all("flatOut", now() + 10_000);
  await sleep(4000);
  const flatOut = await span("flat out", () => sleep(6000));
  await sending;
  const flat_out = { rate: (await feltIn(flatOut)).answers_per_s, cores: flatOut.cores };
  for (let rate = 0.9 * flat_out.rate; rate > PROBES * PROBE_RATE; rate *= 0.85) {
    await play(rate);
    await sleep(1000);
    const tried = await span(`trying ${rate.toFixed(0)} a second`, () => sleep(5000));
    await generators.all("stop");
    const { p50_ms, p99_ms } = await feltIn(tried);
    console.error(`  a median of ${p50_ms.toFixed(1)} ms, and a p99 of ${p99_ms.toFixed(0)}`);
    if (p99_ms < CARRIED_P99_MS) return { flat_out, carried: { rate, p50_ms, p99_ms } };
  }
  return { flat_out, carried: { rate: 0, p50_ms: Infinity, p99_ms: Infinity } };
}

/** @param {number} rate */
async function removeAndKill(rate) {
  await play(rate);
  await sleep(3000);
  const quiet = await span("quiet", () => sleep(10_000));
  const removal = await span("removing a node", remove);
  const watched = await span("watching", () => sleep(10_000));
  await sleep(1000);
  const kill = await span("killing a node", async () => {
    await Promise.all([youngest().stop("SIGKILL"), sleep(cluster.watchKillMs)]);
  });
  await generators.all("stop");

  const timelines = await generators.all("timeline", { from: quiet.from, to: kill.to });
  const worst = timelines[0].map((_, slot) => Math.max(...timelines.map((timeline) => timeline[slot])));
  fs.writeFileSync(`${folder}/timeline.json`, JSON.stringify(worst));
  const { answers_per_s, p50_ms, p99_ms, main_ms } = await feltIn(quiet);
  const [removed, killed] = [await feltIn({ from: removal.from, to: watched.to }), await feltIn(kill)];
  return {
    quiet: { answers_per_s, p50_ms, p99_ms, main_ms, cores: quiet.cores },
    removal: {
      seconds: (removal.to - removal.from) / 1000,
      main_ms: removed.main_ms,
      worst_ms: removed.worst_ms,
      reconnects: removed.reconnects,
      lag_ms: removed.lag_ms,
    },
    kill: { worst_ms: killed.worst_ms, reconnects: killed.reconnects },
  };
}

/** @param {number} rate The messages a second of all players together. */
function play(rate) {
  return generators.all("play", now() + 50, { probe: PROBE_RATE, other: (rate - PROBES * PROBE_RATE) / OTHERS });
}

/** @param {Span} span */
async function feltIn(span) {
  return felt(await generators.all("sample", span));
}

/** The youngest node always goes, and the peers' clusters are coordinated by their oldest. */
function youngest() {
  return nodes.splice(-1)[0];
}

async function remove() {
  const node = youngest();
  await generators.all("avoid", node.address);
  await cluster.remove(node);
  await node.unplug();
}

/** @type {<T>(name: string, work: () => T) => T} */
function step(name, work) {
  console.error(`${system}, ${(performance.now() / 1000).toFixed(0)} s: ${name}`);
  return work();
}

/**
 * Returns when some work began and ended, and the cores that each role used meanwhile.
 * @param {string} name
 * @param {() => Promise<unknown>} work
 */
async function span(name, work) {
  /** @returns {Promise<Record<string, number>>} */
  const cpuSeconds = async () => ({ ...machines.cpuSeconds(), players: sum(await generators.all("cpuSeconds")) });
  const [from, before] = [now(), await cpuSeconds()];
  await step(name, work);
  const [to, after] = [now(), await cpuSeconds()];
  const cores = Object.keys(after).map((role) => [role, (1000 * (after[role] - before[role])) / (to - from)]);
  return { from, to, cores: Object.fromEntries(cores) };
}

function machineTicks() {
  const ticks = fs.readFileSync("/proc/stat", "utf8").split(/\s+/, 9).slice(1).map(Number);
  return { all: sum(ticks), steal: ticks[7] };
}
