// Telling a dead connection from a quiet one, and from a stall of our own process.

import type { Timing } from "./api.js";

/** A timer that fires later than this shows that we were stalled, not the door. */
const STALL_MS = 100;

/** A background tab's timers are always late, so a ping is excused only this often. */
const MAX_EXCUSES = 3;

export class Heartbeat {
  #expecting = false;
  /** Set while a ping is unanswered. */
  #giveUpAt: number | undefined;
  #excuses = 0;

  /** `since` is the start of the silence that counts. */
  constructor(
    private since: number,
    private readonly timing: Timing,
  ) {}

  get deadline(): number {
    const silence = this.#expecting ? this.timing.busyMs : this.timing.idleMs;
    return this.#giveUpAt ?? this.since + silence;
  }

  hear(now: number): void {
    this.since = now;
    this.#giveUpAt = undefined;
    this.#excuses = 0;
  }

  /** Silence before a frame was owed says nothing about the door. */
  expect(now: number, expecting: boolean): void {
    if (expecting && !this.#expecting) this.since = now;
    this.#expecting = expecting;
  }

  check(now: number, patienceMs: number): "wait" | "ping" | "dead" {
    const lateness = now - this.deadline;
    if (lateness < 0) return "wait";
    if (this.#giveUpAt === undefined) {
      this.#giveUpAt = now + patienceMs;
      return "ping";
    }
    if (lateness <= STALL_MS || this.#excuses >= MAX_EXCUSES) return "dead";
    this.#excuses += 1;
    this.#giveUpAt = now + Math.min(lateness, patienceMs);
    return "wait";
  }
}
