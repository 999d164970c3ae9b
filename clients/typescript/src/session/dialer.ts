// Which door to try next, and when.
//
// There is one dial at a time. A door that doesn't answer may be dead or only slow, and more dials
// would make it slower. So each dial that runs out of time earns the next one more, unless its door had
// all the usual time to open and the round has others.

import type { Cause } from "./api.js";

const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 2000;
/** A dial's time limit doubles, until it has reached this. */
const LONGEST_LIMIT_MS = 30_000;
/** The longest that a refused dial can add to the pause before the next. */
const LONGEST_REST_MS = 10_000;
/** How many of the configured doors one round tries. */
const CONFIGURED_PER_ROUND = 4;

interface Dial {
  link: number;
  url: string;
  began: number;
  /** How long the door has for each answer, once it has shown that it is there. */
  patienceMs: number;
  /** Set while the door owes an answer. */
  giveUpAt: number | undefined;
  hasOpened: boolean;
}

export class Dialer {
  /** What the last welcome named. */
  #offered: string[] = [];
  /** What a handover has named since. */
  #targets: string[] = [];
  /** The door of the last connection. It is tried last, since it has just failed. */
  #previous: string | undefined;
  /** The rest of this round. */
  #round: string[];
  /** The doors that have refused a login, each with its time to retry. */
  #busy: { url: string; until: number }[] = [];
  #dial: Dial | undefined;
  /** Finite between two dials. */
  #nextAt = Infinity;
  #lastLink = 0;
  #tries = 0;
  #timeouts = 0;
  /** How long the last dial that was welcomed took. */
  #tookMs = 0;

  constructor(
    private readonly configured: readonly string[],
    private readonly usualMs: number,
  ) {
    this.#round = configured.slice(0, 1);
  }

  get deadline(): number {
    return this.#dial?.giveUpAt ?? this.#nextAt;
  }

  /** The connection that is being dialled. */
  get link(): number | undefined {
    return this.#dial?.link;
  }

  get #isActive(): boolean {
    return this.#dial !== undefined || this.#nextAt < Infinity;
  }

  /** Whether no door has opened, though a dial has run out of time or has taken this part of the usual. */
  isStuck(now: number, part: number): boolean {
    const dial = this.#dial;
    if (dial?.hasOpened) return false;
    return this.#timeouts > 0 || now >= (dial?.began ?? Infinity) + this.usualMs * part;
  }

  offer(doors: string[]): void {
    if (doors.length === 0) return;
    this.#offered = doors;
    this.#round = [];
  }

  handOverTo(doors: string[]): void {
    this.#targets = doors;
    this.#round = [];
  }

  /** Wants a connection at once, unless it is dialling already. */
  start(now: number): void {
    if (this.#isActive) return;
    this.#tries = this.#timeouts = 0;
    this.#nextAt = now;
  }

  /** The same, after a pause that grows with each try. */
  retry(now: number): void {
    if (!this.#isActive) this.#nextAt = now + this.#backoff();
  }

  stop(): void {
    this.#dial = undefined;
    this.#nextAt = Infinity;
    this.#round = [];
  }

  /** Gives the door time to answer what is sent to it at `from`. */
  expectAnswer(from: number): void {
    const dial = this.#dial;
    if (!dial) return;
    dial.giveUpAt = Math.max(dial.giveUpAt ?? from, from + dial.patienceMs);
    dial.hasOpened = true;
  }

  noteAnswer(): void {
    if (this.#dial) this.#dial.giveUpAt = undefined;
  }

  /** Returns how long the dial took. */
  noteWelcome(now: number): number {
    this.noteAnswer();
    return (this.#tookMs = now - (this.#dial?.began ?? now));
  }

  fail(now: number): void {
    const timedOut = this.deadline <= now;
    if (!this.#dial) return;
    const { url, began, patienceMs, hasOpened } = this.#dial;
    // A door that is gone says nothing of the next, so a round of such doors counts as one try.
    const isGone = !hasOpened && (!timedOut || now >= began + patienceMs);
    if (isGone && this.#round.length > 0) this.#tries -= 1;
    else if (timedOut) this.#timeouts += 1;
    // A door that is slow to refuse is short of time, and each dial takes more of that.
    const rest = timedOut || this.#hasOtherDoor(url) ? 0 : (now - began) * this.#tries;
    this.#dial = undefined;
    this.#nextAt = now + this.#backoff() + Math.min(rest, LONGEST_REST_MS) * Math.random();
  }

  /**
   * Leaves the door of this dial alone for that time and up to half as much again, so that those whom
   * it has refused don't return together.
   */
  avoidDoor(now: number, millis: number): void {
    if (!this.#dial) return;
    this.#busy = this.#busy.filter(({ until }) => until > now);
    this.#busy.push({ url: this.#dial.url, until: now + millis * (1 + Math.random() / 2) });
  }

  get busyUntil(): number | undefined {
    return this.#busy.at(-1)?.until;
  }

  succeed(): void {
    this.#busy = [];
    this.#targets = [];
    this.#previous = this.#dial?.url;
    this.stop();
  }

  /** Starts a dial if one is due. It gets at least twice the slowness of the last connection. */
  dial(now: number, cause: Cause, slownessMs: number): { link: number; url: string } | undefined {
    if (this.#nextAt > now) return undefined;
    this.#nextAt = Infinity;
    if (this.#round.length === 0) this.#planRound(cause);
    const busy = this.#busy.filter(({ until }) => until > now);
    this.#round = this.#round.filter((door) => busy.every(({ url }) => url !== door));
    const url = this.#round.shift();
    if (url === undefined) {
      this.#nextAt = Math.min(...busy.map(({ until }) => until));
      return undefined;
    }
    const first = this.#firstLimitMs(cause, url);
    const grown = Math.max(first, slownessMs * 2) * 2 ** this.#timeouts;
    const limit = Math.min(grown, Math.max(LONGEST_LIMIT_MS, first));
    const link = ++this.#lastLink;
    this.#tries += 1;
    const patienceMs = Math.max(limit, this.usualMs);
    this.#dial = { link, url, began: now, patienceMs, giveUpAt: now + limit, hasOpened: false };
    return { link, url };
  }

  #hasOtherDoor(url: string): boolean {
    return [...this.#offered, ...this.#targets, ...this.configured].some((door) => door !== url);
  }

  #firstLimitMs(cause: Cause, url: string): number {
    // The old connection works meanwhile.
    if (cause === "handover") return this.usualMs * 2;
    if (cause === "first" || !this.#hasOtherDoor(url)) return this.usualMs;
    // The game waits, and this door may have died together with the last.
    return Math.min(Math.max(this.#tookMs * 2, this.usualMs / 3), this.usualMs);
  }

  /** Offered and configured doors take turns, since either list may be out of date as a whole. */
  #planRound(cause: Cause): void {
    // Any other door might lead to the node that the handover is leaving.
    if (cause === "handover") return void (this.#round = shuffled(this.#targets));
    const configured = shuffled(this.configured).slice(0, CONFIGURED_PER_ROUND);
    const turns = shuffled(this.#offered).flatMap((door) => [door, ...configured.splice(0, 1)]);
    // A resume follows a handover only if that has failed, so its targets come late.
    const doors = new Set([...turns, ...configured, ...this.#targets]);
    if (this.#previous !== undefined) {
      doors.delete(this.#previous);
      doors.add(this.#previous);
    }
    this.#round = [...doors];
  }

  #backoff(): number {
    const longest = Math.min(FIRST_BACKOFF_MS * 2 ** this.#tries, MAX_BACKOFF_MS);
    return longest * (0.5 + Math.random() / 2);
  }
}

function shuffled(doors: readonly string[]): string[] {
  const keyed = doors.map((door) => ({ door, key: Math.random() }));
  return keyed.sort((a, b) => a.key - b.key).map(({ door }) => door);
}
