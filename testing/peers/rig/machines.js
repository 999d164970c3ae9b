// A network namespace for each machine, on a bridge with no route out. The players stay in this process's namespace.

import { execFile, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const REPOSITORY = path.resolve(import.meta.dirname, "../../..");

/** The servers share these cores, and the players have the others. */
const CORES = process.env.SERVER_CORES;
export const SERVER_CORES = Number(execSync(`taskset -c ${CORES} nproc`));

/** Runs a command to its end without holding the players up, and returns what it printed. */
export async function command(program, ...args) {
  return (await promisify(execFile)(program, args.map(String))).stdout;
}

/** Repeats `attempt` until it neither throws nor returns false. */
export async function until(what, attempt, everyMs = 200) {
  const deadline = performance.now() + 60_000;
  let cause;
  while (performance.now() < deadline) {
    try {
      if ((await attempt()) !== false) return;
    } catch (error) {
      cause = error;
    }
    await sleep(everyMs);
  }
  throw new Error(`waited a minute for ${what}`, { cause });
}

/**
 * Gives this process's niceness to every session of the run. Linux may share the cores between sessions before it
 * looks at any process's niceness, and each process of PostgreSQL starts a session of its own.
 */
export function prioritize() {
  for (const pid of fs.readdirSync("/proc").filter(Number)) {
    fs.writeFile(`/proc/${pid}/autogroup`, String(os.getPriority()), () => {});
  }
}

export class Machines {
  #all = [];

  constructor(disks, logs) {
    Object.assign(this, { disks, logs });
    execSync(`set -e; mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up
      ip link add hub address 02:00:00:00:00:01 type bridge; ip address add 10.77.0.1/16 dev hub; ip link set hub up`);
  }

  /** Makes a machine. CPU time is added up by `role`. */
  add(name, role) {
    const machine = new Machine(name, role, `10.77.1.${this.#all.length + 1}`, this);
    this.#all.push(machine);
    return machine;
  }

  nodes(count) {
    return Array.from({ length: count }, (_, index) => this.add(`n${index + 1}`, "nodes"));
  }

  /** The user and kernel time, in seconds, of all that runs on the machines of each role. */
  cpuSeconds() {
    const seconds = {};
    for (const pid of fs.readdirSync("/proc").filter(Number)) {
      try {
        const namespace = fs.statSync(`/proc/${pid}/ns/net`).ino;
        const role = this.#all.find((machine) => machine.namespace === namespace)?.role;
        const ticks = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ").slice(11, 15);
        if (role) seconds[role] = ticks.reduce((sum, count) => sum + count / 100, seconds[role] ?? 0);
      } catch {
        // The process ended meanwhile, and its time has gone to its parent.
      }
    }
    return seconds;
  }
}

class Machine {
  constructor(name, role, address, { disks, logs }) {
    this.address = address;
    Object.assign(this, { name, role, disk: `${disks}/${name}`, log: `${logs}/${name}.log` });
    fs.mkdirSync(this.disk);
    execSync(`set -e; ip netns add ${name}; ip link add ${name} type veth peer name eth0 netns ${name}
      ip link set ${name} master hub up; ip -n ${name} address add ${address}/16 dev eth0
      ip -n ${name} link set lo up; ip -n ${name} link set eth0 up`);
    this.namespace = fs.statSync(`/run/netns/${name}`).ino;
  }

  /** Writes a file on the machine's disk, and returns its path. */
  write(name, text) {
    fs.writeFileSync(`${this.disk}/${name}`, text);
    return `${this.disk}/${name}`;
  }

  start(...words) {
    const log = fs.openSync(this.log, "a");
    const options = { cwd: this.disk, stdio: ["ignore", log, log] };
    this.process = spawn("taskset", ["-c", CORES, "nsenter", `--net=/run/netns/${this.name}`, ...words], options);
    this.process.on("exit", (code) => {
      if (!this.process.killed) throw new Error(`${this.name} exited by itself with ${code}; see ${this.log}`);
    });
  }

  /** Signals the machine's program, and waits until it has exited. */
  async stop(signal) {
    this.process.kill(signal);
    await once(this.process, "exit");
  }

  async unplug() {
    await command("ip", "link", "set", this.name, "down");
  }
}
