// A session's channels, and the window that they share.

import type { ClientFrame } from "../frames.js";
import { Queue } from "../queue.js";
import { type Amount, ChannelState, hasRoom } from "./channel.js";

/** A door stops reading, pings included, beyond 2 MiB. This leaves room for its way of counting. */
const WINDOW_BYTES = 1536 << 10;

export class Channels {
  readonly #states = new Map<number, ChannelState>();
  #last = 0;
  /** The channels with something to send, which take turns. */
  readonly #line = new Queue<ChannelState>();
  readonly #inLine = new Set<ChannelState>();
  readonly #window: Amount = { messages: 0, bytes: WINDOW_BYTES };
  readonly #inFlight: Amount = { messages: 0, bytes: 0 };
  #expecting = 0;
  #unreported = 0;
  #overlapping = 0;

  get hasOverlap(): boolean {
    return this.#overlapping > 0;
  }

  get isExpecting(): boolean {
    return this.#expecting > 0;
  }

  get hasUnreported(): boolean {
    return this.#unreported > 0;
  }

  get joined(): number[] {
    return [...this.#states.keys()].filter((channel) => this.get(channel)?.binding !== undefined);
  }

  add(actor: string, subscribe: boolean): ChannelState {
    const state = new ChannelState(++this.#last, actor, subscribe);
    this.#states.set(state.channel, state);
    this.#count(state, 1);
    return state;
  }

  remove(state: ChannelState): void {
    this.#states.delete(state.channel);
    this.#count(state, -1);
  }

  get(channel: number): ChannelState | undefined {
    return this.#states.get(channel);
  }

  /** Every change to an open channel goes through here, to keep the sums and the line right. */
  update<T>(state: ChannelState, change: () => T): T {
    this.#count(state, -1);
    const result = change();
    this.#count(state, 1);
    if (!this.#inLine.has(state) && this.#sendable(state)) {
      this.#inLine.add(state);
      this.#line.push(state);
    }
    return result;
  }

  /** Starts every channel afresh on a new connection. */
  openAll(window: number, overlaps: boolean): ClientFrame[] {
    this.#window.messages = window;
    return [...this.#states.values()].map((state) =>
      this.update(state, () => state.open(overlaps)),
    );
  }

  /** Acknowledges every delivery that no message has. */
  acknowledgeAll(): ClientFrame[] {
    const owing = [...this.#states.values()].filter((state) => state.hasUnreported);
    return owing.map((state) => this.update(state, () => state.ackFrame()));
  }

  /** The next message that the window has room for, or a leave. */
  nextFrame(): ClientFrame | undefined {
    for (;;) {
      const state = this.#line.at(0);
      if (!state) return undefined;
      const next = this.#states.has(state.channel) && this.#sendable(state);
      if (next && !hasRoom(this.#inFlight, next, this.#window)) return undefined;
      this.#line.shift();
      this.#inLine.delete(state);
      if (next) return this.update(state, () => state.nextFrame());
    }
  }

  /** One channel gets half of the window, so that a stuck actor doesn't block the others. */
  #sendable(state: ChannelState): Amount | undefined {
    const messages = Math.min(this.#window.messages / 2, state.window);
    const share = { messages, bytes: this.#window.bytes / 2 };
    const next = state.nextAmount();
    return next && hasRoom(state.inFlight, next, share) ? next : undefined;
  }

  #count(state: ChannelState, sign: 1 | -1): void {
    this.#inFlight.messages += sign * state.inFlight.messages;
    this.#inFlight.bytes += sign * state.inFlight.bytes;
    this.#expecting += sign * Number(state.isExpecting);
    this.#unreported += sign * Number(state.hasUnreported);
    this.#overlapping += sign * Number(state.overlap !== undefined);
  }
}
