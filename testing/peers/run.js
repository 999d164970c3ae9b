// One run of one system: `node run.js SYSTEM FOLDER DISKS`. It needs namespaces of its own, which `compare` gives it.

import assert from "node:assert";
import fs from "node:fs";
import os from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { errors, felt, timeline } from "./rig/figures.js";
import { hammer, play, Player, sayGoodbye } from "./rig/load.js";
import { lock, Machines, prioritize } from "./rig/machines.js";

const NODES = 5;
const SCALE = Number(process.env.SCALE ?? 1);
const PROBES = { count: 50, rate: 2 * SCALE, probe: true };
const OTHERS = { count: 450 * SCALE, rate: 0.1 };
const WARMERS = { count: 100, warmer: true };

const [system, folder, disks] = process.argv.slice(2);
const { start, WARM_UP } = await import(`./${system}/cluster.js`);
fs.mkdirSync(folder, { recursive: true });
const watchdog = setTimeout(() => assert.fail(`the run is stuck; its logs are in ${folder}`), 600_000);

const machines = new Machines(disks, folder);
const nodes = machines.nodes(NODES + WARM_UP.removals);
/** Has `connect(player)`, which returns the player's `ask`, and `remove(node)`, which ends the node's process. */
const cluster = await step("starting", () => start(machines, nodes));

const warmers = await join(WARMERS, 10_000);
await step("warming up", () => hammer(warmers, WARM_UP.messages));
const players = [...(await join(PROBES, 0)), ...(await join(OTHERS, PROBES.count))];
while (nodes.length > NODES) await step("rehearsing a removal", () => Promise.all([hammer(warmers, 5000), remove()]));
clearTimeout(watchdog);
if (process.env.LOCK) await step("waiting for the lock", () => lock(process.env.LOCK));
setTimeout(() => assert.fail(`the run is stuck; its logs are in ${folder}`), 200_000);
prioritize();
const stop = play(players);
// Long enough for every player to send once.
await sleep(10_000);

const machineBefore = machineTicks();
const cpuBefore = machines.cpuSeconds();
const quiet = await span("quiet", () => sleep(10_000));
const cpuAfter = machines.cpuSeconds();
const removal = await span("removing a node", remove);
const afterRemoval = await span("watching", () => sleep(10_000));
await sleep(1000);
const kill = await span("killing a node", () => Promise.all([nodes.pop().stop("SIGKILL"), sleep(25_000)]));
const machineAfter = machineTicks();
stop();
await sayGoodbye(players);

const result = {
  system,
  ...errors([...warmers, ...players]),
  messages: [...warmers, ...players].reduce((sum, player) => sum + player.messages.length, 0),
  quiet: felt(players, quiet),
  removal: {
    seconds: (removal.to - removal.from) / 1000,
    ...felt(players, { from: removal.from, to: afterRemoval.to }),
  },
  kill: felt(players, kill),
  cpu_us: {},
  machine: { load: os.loadavg()[0], steal_percent: percent("steal"), iowait_percent: percent("iowait") },
  timeline: {
    removal: timeline(players, { from: removal.from - 2000, to: afterRemoval.to }),
    kill: timeline(players, { from: kill.from - 2000, to: kill.to }),
  },
};
for (const role in cpuAfter) result.cpu_us[role] = (1e6 * (cpuAfter[role] - cpuBefore[role])) / result.quiet.messages;
const rounded = (_, value) => (typeof value === "number" ? Number(value.toFixed(1)) : value);
fs.writeFileSync(`${folder}/result.json`, `${JSON.stringify(result, rounded)}\n`);
process.exit(0);

/** The youngest node always goes, and the peers' clusters are coordinated by their oldest. */
async function remove() {
  const node = nodes.pop();
  await cluster.remove(node);
  await node.unplug();
}

/** Players join a hundred at a time, so that no queue of connections overflows. */
async function join({ count, ...fields }, firstId) {
  const joined = [];
  while (joined.length < count) {
    const ids = Array.from({ length: Math.min(100, count - joined.length) }, (_, nth) => firstId + joined.length + nth);
    joined.push(...(await Promise.all(ids.map((id) => Player.join(cluster, id, fields)))));
  }
  return joined;
}

function step(name, work) {
  console.error(`${system}, ${(performance.now() / 1000).toFixed(0)} s: ${name}`);
  return work();
}

async function span(name, work) {
  const from = performance.now();
  await step(name, work);
  return { from, to: performance.now() };
}

function machineTicks() {
  const ticks = fs.readFileSync("/proc/stat", "utf8").split(/\s+/, 9).slice(1).map(Number);
  return { all: ticks.reduce((sum, count) => sum + count), iowait: ticks[4], steal: ticks[7] };
}

function percent(kind) {
  return (100 * (machineAfter[kind] - machineBefore[kind])) / (machineAfter.all - machineBefore.all);
}
