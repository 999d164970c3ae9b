// A channel to one actor, with typed calls.

import type { Driver, News } from "./driver.js";
import { DecantError } from "./error.js";
import type { Delivery, Failure } from "./frames.js";
import { Queue } from "./queue.js";
import { MAX_SEND_BYTES } from "./session/session.js";
import type { Changes } from "./typed/changes.js";
import type { Bodies } from "./typed/kind.js";
import { Mirror } from "./typed/mirror.js";

/** Describes a kind of actor. Each message is a function from its body to its answer. */
export interface Protocol {
  messages: { [name: string]: (body: any) => unknown };
  pushes: { [name: string]: unknown };
  view?: unknown;
}

export type Push<P extends Protocol> = {
  [N in keyof P["pushes"]]: { name: N; body: P["pushes"][N] };
}[keyof P["pushes"]];

type Name<P extends Protocol> = keyof P["messages"] & string;
type Body<P extends Protocol, N extends Name<P>> = Parameters<P["messages"][N]>[0];
type Answer<P extends Protocol, N extends Name<P>> = ReturnType<P["messages"][N]>;

/** Listeners are given with the join, so that they miss nothing. */
export interface Listeners<P extends Protocol> {
  /** Gets each push and broadcast, once and in order. */
  onPush?(push: Push<P>): void;
  /**
   * Hears that the tell with this number failed. Without a listener, that is logged, and the next
   * `flush`, `leave` or `close` rejects.
   */
  onFailed?(seq: number, error: DecantError): void;
  /**
   * Hears, before any later push, that a real-time actor went back to its last save. What it pushed or
   * answered just before may not be so any more. The messages after number `ran` run again by themselves.
   */
  onRewound?(ran: number): void;
  /**
   * Makes the channel mirror the actor's view, and gets it at first and whenever it has changed. The view
   * is changed in place, so only read it. This needs generated types.
   */
  onView?(view: P["view"], changes: Changes): void;
  /** Hears that the mirror is out of date until the next `onView`, and why. Without a listener, that is logged. */
  onStale?(error: DecantError): void;
}

export interface SendOptions {
  /** Puts the message into this trace. It is the value of a W3C `traceparent` header. */
  traceparent?: string;
}

/** A channel to one actor. */
export interface Actor<P extends Protocol = Protocol> {
  /** Sends a message that needs no answer, and returns its number. Throws if it can't be sent. */
  tell<N extends Name<P>>(name: N, body: Body<P, N>, options?: SendOptions): number;
  /**
   * Sends a message and waits for its answer, however long a move or a recovery takes. An answer of
   * Rust's `Err` rejects, with an `AnswerError`. If a real-time actor answers and is then rewound,
   * the ask runs again, and its second answer is dropped.
   */
  ask<N extends Name<P>>(name: N, body: Body<P, N>, options?: SendOptions): Promise<Answer<P, N>>;
  /** Waits while 1 MiB or 1,024 messages are unacknowledged. A fast sender awaits it before each. */
  ready(): Promise<void>;
  /** Waits until the turns of all messages sent so far are committed, and their failures heard. */
  flush(): Promise<void>;
  /** Closes the channel, and waits until all that was sent on it has run. */
  leave(): Promise<void>;
  /** The view that `onView` got last. There is none before that, nor while the types can't read it. */
  readonly view: P["view"] | undefined;
  /** Resolves when the channel is over, with the reason. */
  readonly closed: Promise<DecantError>;
}

/** `ready` waits from here on. */
const ROOM = 1 << 20;
/** A sender that never awaits `ready` is refused from here on. */
const MOST_HELD = 64 * ROOM;
/** The least room that a message takes, which bounds their number. */
const LEAST_COST = 1 << 10;

/** A door ends a connection that sends any other. */
const TRACEPARENT = /^00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}$/;

interface Waiter<T> {
  resolve(value: T): void;
  reject(error: unknown): void;
}

export class Channel<P extends Protocol> implements Actor<P> {
  readonly closed: Promise<DecantError>;
  #resolveClosed: (error: DecantError) => void = () => {};
  #error: DecantError | undefined;
  /** Why it takes no more messages, though it hasn't ended yet. */
  #closing: DecantError | undefined;
  #joined = false;
  #ack = 0;
  #lastTell = 0;
  /** The failure of a tell that neither a listener nor a call has reported. */
  #untold: DecantError | undefined;
  /** Whether a call has said that the channel ended too early. */
  #toldOfLoss = false;
  /** The cost of each unacknowledged message, and their sum. */
  readonly #costs = new Queue<number>();
  #held = 0;
  readonly #asks = new Map<number, Waiter<any> & { name: string }>();
  readonly #mirror: Mirror<P["view"]> | undefined;
  readonly #waiters = new Map<Waiter<void>, () => boolean>();

  constructor(
    private readonly driver: Driver,
    private readonly channel: number,
    private readonly listeners: Listeners<P>,
    private readonly bodies: Bodies,
  ) {
    this.closed = new Promise((resolve) => (this.#resolveClosed = resolve));
    this.#mirror = listeners.onView && bodies.view && new Mirror(bodies.view);
    if (this.#mirror) this.#watch();
  }

  get view(): P["view"] | undefined {
    return this.#mirror?.view;
  }

  tell<N extends Name<P>>(name: N, body: Body<P, N>, options?: SendOptions): number {
    return (this.#lastTell = this.#send("tell", name, body, options));
  }

  ask<N extends Name<P>>(name: N, body: Body<P, N>, options?: SendOptions): Promise<Answer<P, N>> {
    return new Promise((resolve, reject) => {
      this.#asks.set(this.#send("ask", name, body, options), { name, resolve, reject });
    });
  }

  joined(): Promise<void> {
    return this.#until(() => this.#joined);
  }

  ready(): Promise<void> {
    return this.#until(() => this.#held < ROOM);
  }

  /** Whether a tell of this closed channel failed or never ran, and nothing has said so. */
  get owesReport(): boolean {
    return this.#untold !== undefined || (this.#ack < this.#lastTell && !this.#toldOfLoss);
  }

  async flush(): Promise<void> {
    const last = this.#ack + this.#costs.length;
    try {
      await this.#until(() => this.#ack >= last);
    } catch (error) {
      this.#toldOfLoss = true;
      throw error;
    }
    const untold = this.#untold;
    this.#untold = undefined;
    if (untold) throw untold;
  }

  async leave(): Promise<void> {
    this.driver.drive((session) => session.leave(this.channel));
    await this.closed;
    await this.flush();
  }

  handle(news: News & { channel: number }): void {
    switch (news.type) {
      case "delivered":
        // The caller has had the first answer, and has been told of the rewind.
        return news.again ? undefined : this.#deliver(news.delivery);
      case "viewed":
        return this.#show(news.whole, news.body);
      case "stale":
        return this.#reportStale(news);
      case "joined":
        this.#joined = true;
        break;
      case "acked":
        for (; this.#ack < news.ack; this.#ack++) this.#held -= this.#costs.shift() ?? 0;
    }
    for (const [waiter, isDone] of this.#waiters) {
      if (isDone() && this.#waiters.delete(waiter)) waiter.resolve();
    }
  }

  end(error: DecantError): void {
    this.#error = error;
    for (const [seq, ask] of this.#asks) ask.reject(seq <= this.#ack ? unanswered(error) : error);
    for (const waiter of this.#waiters.keys()) waiter.reject(error);
    this.#asks.clear();
    this.#waiters.clear();
    this.#resolveClosed(error);
  }

  #send(type: "tell" | "ask", name: string, value: unknown, options?: SendOptions): number {
    const trace = options?.traceparent;
    if (trace !== undefined && !TRACEPARENT.test(trace)) {
      throw new TypeError(
        "a traceparent is 00-TRACE-SPAN-FLAGS, with 32, 16 and 2 digits of lower-case hex",
      );
    }
    if (this.#error) throw this.#error;
    if (this.#held >= MOST_HELD) throw tooLarge("too much is unacknowledged; await ready() first");
    const body = this.bodies.message(name, value);
    const seq = this.driver.drive((session) =>
      session.send(this.channel, type, { name, body }, trace),
    );
    if (seq === "too_large") throw tooLarge(`a message may have ${MAX_SEND_BYTES} bytes`);
    if (seq === "closed") throw (this.#closing ??= this.driver.comingEndOf(this.channel) ?? left());
    const cost = Math.max(body.length, LEAST_COST);
    this.#costs.push(cost);
    this.#held += cost;
    return seq;
  }

  #deliver(delivery: Delivery): void {
    const { onPush, onRewound, onFailed } = this.listeners;
    if (delivery.type === "rewound") return onRewound?.(delivery.ran);
    if (delivery.type === "push") {
      const { name, body } = delivery;
      return onPush?.({ name, body: this.bodies.push(name, body) } as Push<P>);
    }
    const ask = this.#asks.get(delivery.to);
    this.#asks.delete(delivery.to);
    if (delivery.type === "failed") {
      const error = new DecantError("message", delivery);
      if (ask) return ask.reject(error);
      if (onFailed) return onFailed(delivery.to, error);
      this.#untold = error;
      return console.error(`tell number ${delivery.to} failed:`, error);
    }
    try {
      ask?.resolve(this.bodies.answer(ask.name, delivery.body));
    } catch (error) {
      ask?.reject(error);
    }
  }

  #watch(): void {
    this.driver.drive((session) => session.watch(this.channel));
  }

  #show(whole: boolean, body: Uint8Array): void {
    if (!this.#mirror) return;
    let changes;
    try {
      changes = this.#mirror.apply(whole, body);
    } catch (error) {
      // The same whole view would fail again, so another is asked for only once it has changed.
      if (!whole) return this.#watch();
      const reason = `the view doesn't fit the generated types: ${(error as Error).message}`;
      return this.#reportStale({ code: "malformed", reason });
    }
    this.listeners.onView?.(this.#mirror.view, changes);
  }

  #reportStale(why: Failure): void {
    const error = new DecantError("message", why);
    if (this.listeners.onStale) this.listeners.onStale(error);
    else console.error("a mirror is out of date:", error);
  }

  #until(isDone: () => boolean): Promise<void> {
    return new Promise((resolve, reject) => {
      if (isDone()) resolve();
      else if (this.#error) reject(this.#error);
      else this.#waiters.set({ resolve, reject }, isDone);
    });
  }
}

/** The error for an ask that has run, since most closes would pass for the word that it never did. */
function unanswered(end: DecantError): DecantError {
  if (end.scope === "session" || end.code === "expired" || end.code === "halted") return end;
  const reason = `it has run, but its channel closed before its answer: ${end.message}`;
  return new DecantError("message", { code: "ended", reason });
}

function left(): DecantError {
  return new DecantError("message", { code: "left", reason: "the channel is being closed" });
}

function tooLarge(reason: string): DecantError {
  return new DecantError("message", { code: "too_large", reason });
}
