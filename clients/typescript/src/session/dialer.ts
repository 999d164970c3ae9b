// Which door to try next, and when.
//
// A door that doesn't answer may be dead or only far away. So a dial isn't cut short: another is
// started beside it, and the first to open wins. Only that one says hello, because a node that
// hears two of one session closes the older connection, which may be the one in use by then.

import type { Cause } from "./api.js";

const MAX_DIALS = 3;
/** The head start of each dial while a lost connection holds up the game, and otherwise. */
const URGENT_STAGGER_MS = 400;
const STAGGER_MS = 1000;
const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 2000;
/** How many of the configured doors one round tries. */
const CONFIGURED_PER_ROUND = 4;

export class Dialer {
  /** What the cluster named last. */
  #offered: string[] = [];
  /** The door of the last connection. It is tried last, since it has just failed. */
  #previous: string | undefined;
  /** The rest of this round. */
  #round: string[];
  readonly #dials = new Map<number, { url: string; giveUpAt: number }>();
  /** Finite while a connection is wanted. */
  #nextAt = Infinity;
  #lastLink = 0;
  #tries = 0;

  constructor(private readonly configured: readonly string[]) {
    this.#round = configured.slice(0, 1);
  }

  get deadline(): number {
    const next = this.#dials.size < MAX_DIALS ? this.#nextAt : Infinity;
    return Math.min(next, ...[...this.#dials.values()].map((dial) => dial.giveUpAt));
  }

  offer(doors: string[]): void {
    if (doors.length === 0) return;
    this.#offered = doors;
    this.#round = [];
  }

  /** Wants a connection at once. */
  start(now: number): void {
    this.#tries = 0;
    this.#nextAt = now;
  }

  /** Wants a connection after a pause that grows with each try. */
  retry(now: number): void {
    this.#nextAt = Math.min(this.#nextAt, now + this.#backoff());
  }

  /** Wants none any more, and returns the dials that were under way. */
  stop(): number[] {
    const links = [...this.#dials.keys()];
    this.#dials.clear();
    this.#nextAt = Infinity;
    this.#round = [];
    return links;
  }

  /** Gives a dial that has opened until `giveUpAt` to be welcomed, and returns its rivals. */
  choose(link: number, giveUpAt: number): number[] {
    const rivals = [...this.#dials.keys()].filter((other) => other !== link);
    for (const rival of rivals) this.#dials.delete(rival);
    for (const dial of this.#dials.values()) dial.giveUpAt = Math.max(dial.giveUpAt, giveUpAt);
    this.#nextAt = Infinity;
    return rivals;
  }

  isDialling(link: number): boolean {
    return this.#dials.has(link);
  }

  fail(now: number, link: number): void {
    this.#dials.delete(link);
    this.retry(now);
  }

  succeed(link: number): void {
    this.#previous = this.#dials.get(link)?.url;
    this.#dials.delete(link);
  }

  overdue(now: number): number[] {
    return [...this.#dials].filter(([, dial]) => dial.giveUpAt <= now).map(([link]) => link);
  }

  /** Starts a dial if one is due. */
  dial(now: number, timeoutMs: number, cause: Cause): { link: number; url: string } | undefined {
    if (this.#nextAt > now || this.#dials.size >= MAX_DIALS) return undefined;
    if (this.#round.length === 0) this.#planRound(cause);
    const url = this.#round.shift();
    if (url === undefined) return undefined;
    const link = ++this.#lastLink;
    // Each full set of failed dials earns the next more time, for the sake of slow networks.
    const factor = Math.min(1 + Math.floor(this.#tries++ / MAX_DIALS), 5);
    this.#dials.set(link, { url, giveUpAt: now + timeoutMs * factor });
    const staggerMs = cause === "resume" ? URGENT_STAGGER_MS : STAGGER_MS;
    this.#nextAt = now + Math.max(staggerMs, this.#backoff());
    return { link, url };
  }

  /** Offered and configured doors take turns, since either list may be out of date as a whole. */
  #planRound(cause: Cause): void {
    // Any other door might lead to the node that the handover is leaving.
    if (cause === "handover") return void (this.#round = shuffled(this.#offered));
    const configured = shuffled(this.configured).slice(0, CONFIGURED_PER_ROUND);
    const turns = shuffled(this.#offered).flatMap((door) => [door, ...configured.splice(0, 1)]);
    const doors = new Set([...turns, ...configured]);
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
