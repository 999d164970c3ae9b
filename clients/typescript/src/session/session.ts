// The client's side of the protocol, as a state machine with no IO or clock of its own.
// It mirrors `crates/client/src/session`, and both pass the scripts in `clients/conformance`.

import { byteLength } from "../binary.js";
import {
  type ClientFrame,
  type Delivery,
  type DoorFrame,
  type Failure,
  MAX_MESSAGE_BYTES,
  type Message,
} from "../frames.js";
import { Queue } from "../queue.js";
import type { ChannelState } from "./channel.js";
import { Channels } from "./channels.js";
import { Dialer } from "./dialer.js";
import type { Cause, SessionEvent, SessionOptions } from "./api.js";
import { Heartbeat } from "./heartbeat.js";

/** The most bytes that a message's name and body may have together. */
export const MAX_SEND_BYTES = MAX_MESSAGE_BYTES - 64;

/** How long deliveries wait for a message to carry their acknowledgement. */
const ACK_DELAY_MS = 20_000;

/** A connection that lasts less than this counts as a failed dial, so that retries back off. */
const STABLE_MS = 1000;

/**
 * One client's channels, kept whole across any number of connections. After every call, a driver
 * empties `events` and `takeFrames`, and sets its timer to `deadline`.
 */
export class Session {
  readonly events = new Queue<SessionEvent>();
  #token: string;
  /** Whether the token was replaced after the last hello that had it. */
  #tokenIsNew = false;
  /** What the last request for a handover gave, to show in the token's place. */
  #pass: string | undefined;
  readonly #channels = new Channels();
  readonly #dialer: Dialer;
  #current: { link: number; openedAt: number; heartbeat: Heartbeat } | undefined;
  #wasConnected = false;
  #failed = false;
  /**
   * Connections given up as silent since the last progress. A slow network can take longer than
   * `patienceMs` over one large message, so each doubles it.
   */
  #silences = 0;
  #ackAt = Infinity;
  /** Frames that don't count against the window. */
  #frames: [link: number, frame: ClientFrame][] = [];

  constructor(
    now: number,
    private readonly options: SessionOptions,
  ) {
    this.#token = options.token;
    this.#dialer = new Dialer(options.doors);
    this.#dialer.start(now);
    this.#dial(now);
  }

  /** When to call `handleTimeout`; `Infinity` for never. */
  get deadline(): number {
    const own = this.#current ? Math.min(this.#current.heartbeat.deadline, this.#ackAt) : Infinity;
    return Math.min(own, this.#dialer.deadline);
  }

  /** Opens a channel. Messages may be sent on it at once. */
  join(actor: string, subscribe: boolean): number {
    const state = this.#channels.add(actor, subscribe);
    this.#write([this.#channels.update(state, () => state.open())]);
    return state.channel;
  }

  /** Queues a message and returns its number, unless it is too large or its channel is closed. */
  send(channel: number, type: "tell" | "ask", message: Message): number | "too_large" | "closed" {
    const bytes = byteLength(message.name) + message.body.length;
    if (bytes > MAX_SEND_BYTES) return "too_large";
    const state = this.#channels.get(channel);
    if (!state || this.#failed) return "closed";
    return this.#channels.update(state, () => state.push({ ...message, type, bytes })) ?? "closed";
  }

  /** Closes a channel once all that was sent on it has run. */
  leave(channel: number): void {
    const state = this.#channels.get(channel);
    if (state) this.#channels.update(state, () => state.leave());
  }

  /** Replaces the token, on the open connection and for later ones. */
  setToken(token: string): void {
    this.#token = token;
    this.#tokenIsNew = true;
    this.#write([{ type: "renew", token }]);
  }

  /** Ends the session at once. */
  fail({ code, reason }: Failure): void {
    this.#hangUpAll();
    this.#failed = true;
    this.events.push({ type: "failed", code, reason });
  }

  handleOpened(now: number, link: number): void {
    if (!this.#dialer.isDialling(link)) return;
    const rivals = this.#dialer.choose(link, now + this.options.timing.dialMs);
    this.#frames = this.#frames.filter(([to]) => !rivals.includes(to));
    for (const rival of rivals) this.events.push({ type: "hangup", link: rival });
    const session = this.options.name;
    const pass = this.#current && this.#pass;
    this.#frames.push([link, { type: "hello", token: pass || this.#token, session, epoch: link }]);
    if (!pass) this.#tokenIsNew = false;
  }

  /** A dial failed, or a socket broke or was closed. */
  handleBroken(now: number, link: number): void {
    this.#lose(now, link, false);
  }

  /** Does what is due: acknowledges, pings, gives a connection up, or dials. */
  handleTimeout(now: number): void {
    if (this.#current) {
      if (this.#ackAt <= now) this.#write(this.#channels.acknowledgeAll());
      const { link, heartbeat } = this.#current;
      const verdict = heartbeat.check(now, this.options.timing.patienceMs * 2 ** this.#silences);
      if (verdict === "ping") this.#write([{ type: "ping" }]);
      if (verdict === "dead") this.#hangUp(now, link, true);
    }
    for (const link of this.#dialer.overdue(now)) this.#hangUp(now, link);
    this.#dial(now);
  }

  /** A frame arrived. Those of a link that was hung up are ignored, and will come again. */
  handleFrame(now: number, link: number, frame: DoorFrame): void {
    if (this.#dialer.isDialling(link)) return this.#handleGreeting(now, link, frame);
    if (this.#current?.link !== link) return;
    this.#current.heartbeat.hear(now);
    switch (frame.type) {
      case "moved":
      case "expiring":
      case "renewed":
      case "renew_failed":
        return this.events.push(frame);
      case "handover":
        if (frame.doors.length === 0) return;
        this.#pass = frame.pass;
        this.#dialer.offer(frame.doors);
        if (this.#dialer.deadline === Infinity) this.#dialer.start(now);
        return this.#dial(now);
      case "pong":
        if (!this.#channels.isExpecting) this.#silences = 0;
        return;
      case "error":
        return isFinal(frame) ? this.fail(frame) : this.#hangUp(now, link);
      case "welcome":
        return this.#hangUp(now, link);
      default:
        return this.#handleChannelFrame(now, link, frame);
    }
  }

  /** The frames to write now. */
  takeFrames(now: number): [link: number, frame: ClientFrame][] {
    const frames = this.#frames.splice(0);
    if (this.#current) {
      const { link, heartbeat } = this.#current;
      for (let next; (next = this.#channels.nextFrame());) frames.push([link, next]);
      heartbeat.expect(now, this.#channels.isExpecting);
    }
    if (!this.#channels.hasUnreported) this.#ackAt = Infinity;
    return frames;
  }

  #handleGreeting(now: number, link: number, frame: DoorFrame): void {
    if (frame.type === "welcome") {
      const cause = this.#cause();
      this.#dialer.succeed(link);
      this.#dialer.offer(frame.doors);
      this.#hangUpAll();
      this.#wasConnected = true;
      this.#current = { link, openedAt: now, heartbeat: new Heartbeat(now, this.options.timing) };
      if (this.#tokenIsNew) this.#write([{ type: "renew", token: this.#token }]);
      this.#write(this.#channels.openAll(frame.window));
      return this.events.push({ type: "connected", link, node: frame.node, cause });
    }
    // A refused handover leaves the old connection, which still works.
    if (frame.type === "error" && !this.#current && isFinal(frame)) return this.fail(frame);
    this.#hangUp(now, link);
  }

  #handleChannelFrame(
    now: number,
    link: number,
    frame: Extract<DoorFrame, { channel: number }>,
  ): void {
    const { channel } = frame;
    const state = this.#channels.get(channel);
    if (!state) return;
    if (frame.type === "joined") {
      if (state.binding !== undefined) return;
      this.#channels.update(state, () => (state.binding = frame.binding));
      return this.events.push({ type: "joined", channel });
    }
    if (frame.type === "skip") {
      this.#channels.update(state, () => (state.received = Math.max(state.received, frame.seq)));
      return;
    }
    const isGap = "seq" in frame && frame.seq > state.received + 1;
    if (isGap || frame.ack > state.lastSeq) return this.#hangUp(now, link);
    if ("seq" in frame && frame.seq > state.received) this.#deliver(now, state, frame);
    if (frame.ack > state.ack) {
      this.#channels.update(state, () => state.acknowledge(frame.ack));
      this.#silences = 0;
      this.events.push({ type: "acked", channel, ack: frame.ack });
    }
    if (frame.type === "closed") {
      this.#channels.remove(state);
      this.events.push({ ...frame, ack: state.ack });
    }
  }

  #deliver(now: number, state: ChannelState, delivery: Delivery): void {
    this.#channels.update(state, () => {
      state.receive(delivery);
      if (state.isAckUrgent) this.#write([state.ackFrame()]);
      else this.#ackAt = Math.min(this.#ackAt, now + ACK_DELAY_MS);
    });
    this.#silences = 0;
    this.events.push({ type: "delivered", channel: state.channel, delivery });
  }

  /** Without a connection nothing is kept, since the next starts every channel afresh. */
  #write(frames: ClientFrame[]): void {
    if (this.#current) for (const frame of frames) this.#frames.push([this.#current.link, frame]);
  }

  /** What a connection that is made now would be for. */
  #cause(): Cause {
    return this.#current ? "handover" : this.#wasConnected ? "resume" : "first";
  }

  #dial(now: number): void {
    const dial = this.#dialer.dial(now, this.options.timing.dialMs, this.#cause());
    if (dial) this.events.push({ type: "dial", ...dial });
  }

  #hangUp(now: number, link: number, silent = false): void {
    this.events.push({ type: "hangup", link });
    this.#lose(now, link, silent);
  }

  #hangUpAll(): void {
    const links = [...(this.#current ? [this.#current.link] : []), ...this.#dialer.stop()];
    for (const link of links) this.events.push({ type: "hangup", link });
    this.#current = undefined;
    this.#frames = [];
  }

  #lose(now: number, link: number, silent: boolean): void {
    this.#frames = this.#frames.filter(([to]) => to !== link);
    if (this.#dialer.isDialling(link)) return this.#dialer.fail(now, link);
    if (this.#current?.link !== link) return;
    if (now < this.#current.openedAt + STABLE_MS) this.#dialer.retry(now);
    else this.#dialer.start(now);
    this.#current = undefined;
    this.#silences = Math.min(this.#silences + Number(silent), 5);
    this.events.push({ type: "disconnected", link, silent });
    this.#dial(now);
  }
}

/** Whether the same frames would be refused again on a new connection. */
function isFinal({ code }: Failure): boolean {
  return code === "denied" || code === "malformed" || code === "too_large";
}
