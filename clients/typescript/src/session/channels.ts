// A session's channels, and the window that they share.

import type { ClientFrame } from "../frames.js";
import { ChannelState } from "./channel.js";

export class Channels {
  readonly #states = new Map<number, ChannelState>();
  #last = 0;
  /** The channels with something to send, which take turns. */
  readonly #line = new Set<ChannelState>();
  /** Those whose next message only lacks room in the window. They have asked for credit meanwhile. */
  readonly #shortOfRoom = new Set<ChannelState>();
  /** What the present connection's welcome has granted. */
  window = 0;
  #inWindow = 0;
  #expecting = 0;
  #unreported = 0;
  #overlapping = 0;

  get hasOverlap(): boolean {
    return this.#overlapping > 0;
  }

  get freeRoom(): number {
    return this.window - this.#inWindow;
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
    this.#line.delete(state);
    this.#shortOfRoom.delete(state);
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
    if (state.hasUnsent) this.#line.add(state);
    return result;
  }

  all(): ChannelState[] {
    return [...this.#states.values()];
  }

  /** Acknowledges every delivery that no message has. */
  acknowledgeAll(): ClientFrame[] {
    const owing = this.all().filter((state) => state.hasUnreported);
    return owing.map((state) => this.update(state, () => state.ackFrame()));
  }

  /** The next message that has room or credit, a want for one that has neither, or a leave. */
  nextFrame(): ClientFrame | undefined {
    const free = this.freeRoom;
    for (const state of this.#shortOfRoom) {
      const room = state.roomNeeded(this.window);
      if (room !== undefined && room > free) break;
      this.#shortOfRoom.delete(state);
      if (room !== undefined) return this.update(state, () => state.nextFrame(room));
    }
    for (const state of this.#line) {
      this.#line.delete(state);
      const room = state.roomNeeded(this.window);
      if (room !== undefined && room <= free)
        return this.update(state, () => state.nextFrame(room));
      if (room !== undefined) this.#shortOfRoom.add(state);
      const want = state.want(2 * this.window);
      if (want) return want;
    }
    return undefined;
  }

  #count(state: ChannelState, sign: 1 | -1): void {
    this.#inWindow += sign * state.inWindow;
    this.#expecting += sign * Number(state.isExpecting);
    this.#unreported += sign * Number(state.hasUnreported);
    this.#overlapping += sign * Number(state.overlaps);
  }
}
