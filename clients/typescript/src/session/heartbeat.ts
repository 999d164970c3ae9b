// Telling a silent connection from a quiet one, from a slow one, and from a stall of our own process.
//
// A ping asks the door for heartbeats, which cost less than further pings. While they come, an idle
// client pings later and has less patience after that, so a silent connection gets the same time.

import type { Timing } from "./api.js";

/** A timer that fires later than this shows that we were stalled, not the door. */
const STALL_MS = 100;

/** A background tab's timers are always late, so a ping is excused only this often. */
const MAX_EXTENSIONS = 3;

/** A slow answer to a ping is remembered this long. */
const SLOWNESS_LASTS_MS = 30_000;
/**
 * It is forgotten sooner once a connection speaks that has kept no ping waiting for the first of
 * these during the second. One stall that is over must not delay leaving a node that dies.
 */
const SLOW_MS = 750;
const QUICK_RUN_MS = 3000;
/**
 * The most that the first counts for, and the most that any does. In between it can double with
 * each, so that dials back off from one silence to the next and don't feed an overload.
 */
const FIRST_SLOWNESS_MS = 5000;
const MAX_SLOWNESS_MS = 15_000;

export class Heartbeat {
  /** The start of the silence that counts. */
  #since = 0;
  #expecting = false;
  /** Whether the shorter silence of a client that expects a frame applies. */
  #isHurried = false;
  /** The door has said that it may be silent until then. */
  behindUntil = 0;
  /** A second ping would only wait behind the first. */
  awaitsPong = false;
  /** Whether the door sends heartbeats. */
  hasHeartbeats = false;
  /** Set until something is heard. It is never `due` again once the connection is silent. */
  #ping: { at: number; due: number; extensions: number } | undefined;
  /** The longest recent wait after a ping. */
  #slowness = { ms: 0, until: 0 };
  #quickSince = 0;

  constructor(private readonly timing: Timing) {}

  get deadline(): number {
    const quiet = this.#isHurried ? this.timing.busyMs : this.timing.idleMs;
    return this.#ping?.due ?? Math.max(this.behindUntil, this.#since + quiet + this.#pingDelayMs);
  }

  /** The silence after which the door is to send a heartbeat. */
  get intervalMs(): number {
    return Math.min(Math.floor(this.timing.idleMs + this.timing.patienceMs / 3), 2 ** 32 - 1);
  }

  /** How much later the ping goes out, because a heartbeat should come before it. */
  get #pingDelayMs(): number {
    return this.hasHeartbeats && !this.#isHurried ? this.timing.patienceMs / 2 : 0;
  }

  /**
   * Returns whether this heartbeat ends a silence. It doesn't show that the door hears the client,
   * so it stands for no frame that the door owes.
   */
  hearHeartbeat(): boolean {
    this.hasHeartbeats = true;
    return !this.#expecting && !this.awaitsPong;
  }

  /** When the ping was due that a silent connection hasn't answered. */
  get silentSince(): number | undefined {
    return this.#ping?.due === Infinity ? this.#ping.at : undefined;
  }

  /** How long the door has lately taken to answer a ping. */
  slownessMs(now: number): number {
    return now < this.#slowness.until ? this.#slowness.ms : 0;
  }

  /** Forgets all but the slowness, which may lie in a path that the next connection takes too. */
  restart(now: number): void {
    this.#since = this.#quickSince = this.behindUntil = now;
    this.#expecting = this.#isHurried = this.awaitsPong = this.hasHeartbeats = false;
    this.#ping = undefined;
  }

  hear(now: number): void {
    if (this.#ping && (this.#ping.extensions === 0 || this.silentSince !== undefined)) {
      const known = this.slownessMs(now);
      const most = Math.min(Math.max(known * 2, FIRST_SLOWNESS_MS), MAX_SLOWNESS_MS);
      const wait = Math.min(now - this.#ping.at, most);
      if (wait * 2 >= known) {
        this.#slowness = { ms: Math.max(wait, known), until: now + SLOWNESS_LASTS_MS };
      }
      if (wait >= SLOW_MS) this.#quickSince = now;
    }
    if (now >= this.#quickSince + QUICK_RUN_MS) this.#slowness.ms = 0;
    this.#since = now;
    this.#ping = undefined;
  }

  /**
   * Silence before a frame was owed says nothing about the door. But one that is nearly too long
   * for a listener isn't begun anew.
   */
  expect(now: number, expecting: boolean): void {
    const { busyMs, idleMs } = this.timing;
    if (expecting && !this.#isHurried && now + busyMs <= this.#since + idleMs) {
      this.#since = now;
      this.#isHurried = true;
    }
    this.#isHurried &&= expecting;
    this.#expecting = expecting;
  }

  check(now: number, patienceMs: number): "wait" | "ping" | "silent" {
    const lateness = now - this.deadline;
    if (lateness < 0) return "wait";
    if (!this.#ping) {
      this.#ping = { at: now, due: now + patienceMs - this.#pingDelayMs, extensions: 0 };
      this.hasHeartbeats = false;
      if (this.awaitsPong) return "wait";
      this.awaitsPong = true;
      return "ping";
    }
    if (lateness > STALL_MS && this.#ping.extensions < MAX_EXTENSIONS) {
      this.#ping.extensions += 1;
      this.#ping.due = now + Math.min(lateness, patienceMs);
      return "wait";
    }
    this.#ping.due = Infinity;
    return "silent";
  }
}
