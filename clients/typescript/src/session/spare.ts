// A second connection beside a silent one. It only asks the cluster about the silent one's node.

import type { DoorFrame } from "../frames.js";

const SHORTEST_PROBE_GAP_MS = 500;

export type Welcome = Extract<DoorFrame, { type: "welcome" }>;

export class Spare {
  #probeAt: number;

  /** `timeToSpeakMs` is how long the silent connection has to speak, once its node has written to it. */
  constructor(
    readonly link: number,
    readonly welcome: Welcome,
    private since: number,
    private readonly timeToSpeakMs: number,
    public switchAt: number,
  ) {
    this.#probeAt = since;
  }

  get deadline(): number {
    return Math.min(this.#probeAt, this.switchAt);
  }

  /** Whether a probe is due. If so, it counts as sent. */
  takeProbe(now: number): boolean {
    if (this.#probeAt > now) return false;
    this.#probeAt = Infinity;
    return true;
  }

  hearPong(now: number): void {
    this.#probeAt = now + Math.max(SHORTEST_PROBE_GAP_MS, (now - this.since) / 2);
  }

  hearFlowing(now: number, switchAt: number): void {
    this.since = now;
    this.switchAt = switchAt;
    this.hearPong(now);
  }

  hearAlive(now: number): void {
    this.#probeAt = Infinity;
    this.switchAt = Math.min(this.switchAt, now + this.timeToSpeakMs);
  }
}
