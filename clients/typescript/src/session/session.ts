// The client's side of the protocol, as a state machine with no IO or clock of its own.
// It mirrors `crates/client/src/session`, and both pass the scripts in `clients/conformance`.

import { byteLength } from "../binary.js";
import {
  type ClientFrame,
  type Delivery,
  type DoorFrame,
  type Failure,
  MAX_MESSAGE_BYTES,
  MAX_TOKEN_BYTES,
  type Message,
  VERSION,
  type ViewFrame,
} from "../frames.js";
import { Queue } from "../queue.js";
import { type ChannelState, MESSAGE_COST } from "./channel.js";
import { Channels } from "./channels.js";
import { Dialer } from "./dialer.js";
import { Download } from "./download.js";
import type { Cause, SessionEvent, SessionOptions } from "./api.js";
import { Heartbeat } from "./heartbeat.js";
import { SignOfLife } from "./sign-of-life.js";
import { Renewal } from "./renewal.js";
import { Spare, type Welcome } from "./spare.js";
import { Tokens } from "./tokens.js";

/** The most bytes that a message's name and body may have together. */
export const MAX_SEND_BYTES = MAX_MESSAGE_BYTES - 64;

/** What each channel may have delivered and unconfirmed. */
const RECEIVE_WINDOW = 4 << 20;

/** How long deliveries wait for a message to carry their acknowledgement. */
const ACK_DELAY_MS = 20_000;

/** A connection that lasts less than this counts as a failed dial, so that retries back off. */
const STABLE_MS = 1000;

/** A connection that has been silent this long is replaced, unless bytes flow to it. */
const LONGEST_SILENCE_MS = 45_000;

/** A node that wants a handover asks again well within this time. */
const HANDOVER_MS = 60_000;

/** The most times that `patienceMs` doubles. */
const MAX_SILENCES = 5;
/** A join gets no stamp from an older `clock`, which would use up the time in which it may be repeated. */
const CLOCK_LASTS_MS = 30_000;

/** The connection in use. */
interface Current {
  link: number;
  node: string;
  openedAt: number;
  /** When its door last asked for a handover. */
  askedAt?: number;
  /** Whether its door has said that the token has expired, so that it may be on trial. */
  hadExpiredToken?: boolean;
}

type ChannelFrame = Exclude<Extract<DoorFrame, { channel: number }>, ViewFrame>;

/**
 * One client's channels, kept whole across any number of connections. After every call, a driver
 * empties `events` and `takeFrames`, and sets its timer to `deadline`.
 */
export class Session {
  readonly events = new Queue<SessionEvent>();
  /**
   * Whether the application answers `expiring` with a new token. It is then asked for one before a
   * denied hello ends the session.
   */
  renews = false;
  readonly #tokens: Tokens;
  readonly #renewal: Renewal;
  readonly #channels = new Channels();
  readonly #dialer: Dialer;
  readonly #signOfLife = new SignOfLife();
  readonly #heartbeat: Heartbeat;
  #current: Current | undefined;
  #spare: Spare | undefined;
  /** A dial that has been welcomed, and the number of the token that it has to accept before it is used. */
  #catchingUp: { link: number; welcome: Welcome; token: number } | undefined;
  /** The connection that a handover has left. It is read, and carries messages while its window has `room`. */
  #overlap: { link: number; until: number; room: number } | undefined;
  readonly #downloads = new Map<number, Download>();
  #wasConnected = false;
  #failed = false;
  /**
   * Connections to live nodes that were replaced as silent since the last progress. A proxy can
   * hold a large message for longer than `patienceMs` without the node's knowing, so each doubles it.
   */
  #silences = 0;
  #ackAt = Infinity;
  /** The last `clock`. It stamps only the joins on its own link, whose door still had them then. */
  #clock: { link: number; millis: number; cameAt: number } | undefined;
  /** Frames that don't count against the window. */
  #frames: [link: number, frame: ClientFrame][] = [];

  constructor(
    now: number,
    private readonly options: SessionOptions,
  ) {
    this.#tokens = new Tokens(options.token);
    this.#renewal = new Renewal(this.#tokens, this.#channels);
    this.#dialer = new Dialer(options.doors, options.timing.dialMs);
    this.#heartbeat = new Heartbeat(options.timing);
    this.#dialer.start(now);
    this.#dial(now);
  }

  /** When to call `handleTimeout`; `Infinity` for never. */
  get deadline(): number {
    const beside = Math.min(this.#spare?.deadline ?? Infinity, this.#overlap?.until ?? Infinity);
    const own = this.#current ? Math.min(this.#heartbeat.deadline, this.#ackAt, beside) : Infinity;
    return Math.min(own, this.#dialer.deadline);
  }

  /** When the last door that has refused the login as overloaded may be tried again. */
  get busyUntil(): number | undefined {
    return this.#dialer.busyUntil;
  }

  /** The number of the newest token that wasn't refused. A fetch during which it rises is outdated. */
  get tokenNumber(): number {
    return this.#tokens.newest.number;
  }

  get #mustHandOver(): boolean {
    return this.#current?.askedAt !== undefined;
  }

  /** Opens a channel. Messages may be sent on it at once. */
  join(actor: string, subscribe: boolean): number {
    const state = this.#channels.add(actor, subscribe);
    if (this.#current) this.#write([this.#channels.update(state, () => state.open(false))]);
    return state.channel;
  }

  /** Queues a message and returns its number, unless it is too large or its channel is closed. */
  send(
    channel: number,
    type: "tell" | "ask",
    message: Message,
    trace?: string,
  ): number | "too_large" | "closed" {
    const { name, body } = message;
    const bytes = byteLength(name) + body.length;
    if (bytes > MAX_SEND_BYTES) return "too_large";
    const state = this.#channels.get(channel);
    if (!state || this.#failed) return "closed";
    const outgoing = { type, name, body, cost: MESSAGE_COST + bytes, room: 0, trace };
    return this.#channels.update(state, () => state.push(outgoing)) ?? "closed";
  }

  /** Asks for the channel's view, which comes whole and then as patches. Call it again if a patch doesn't fit. */
  watch(channel: number): void {
    const state = this.#channels.get(channel);
    if (!state) return;
    state.view = 0;
    this.#write(state.watch());
  }

  /** Closes a channel once all that was sent on it has run. */
  leave(channel: number): void {
    const state = this.#channels.get(channel);
    if (state) this.#channels.update(state, () => state.leave());
  }

  /** Leaves every channel that is joined, without waiting for anything. Call `fail` next. */
  leaveAtOnce(): void {
    this.#write(this.#channels.joined.map((channel) => ({ type: "leave", channel })));
  }

  /** Time seems to have passed that `now` leaves out, as when the device has slept. */
  handleSleep(): void {
    this.#clock = undefined;
  }

  /** Replaces the token for all later messages, on the open connection and on later ones. */
  setToken(token: string): void {
    // A door may close a connection over a token that is far too long, without saying why.
    if (byteLength(token) > MAX_TOKEN_BYTES) {
      const reason = `a token may have at most ${MAX_TOKEN_BYTES} bytes`;
      return this.events.push({ type: "renew_failed", code: "too_large", reason });
    }
    this.#renewal.setToken(token);
    this.#sendToken();
  }

  /** Ends the session at once. */
  fail({ code, reason }: Failure): void {
    this.#endOverlap();
    this.#close(this.#current?.link);
    this.#current = undefined;
    this.#dropDial();
    this.#failed = true;
    this.events.push({ type: "failed", code, reason });
  }

  handleOpened(now: number, link: number): void {
    if (this.#dialer.link !== link) return;
    this.#dialer.expectAnswer(now);
    const session = this.options.name;
    const token = this.#tokens.forHello(this.#mustHandOver && !this.#isLost(now));
    // A door that refuses new logins must not take a second try for a resume.
    const epoch = this.#wasConnected ? link : 1;
    const hello = { version: VERSION, token, session, epoch, window: RECEIVE_WINDOW, clock: true };
    this.#frames.push([link, { type: "hello", ...hello }]);
  }

  /** A dial failed, or a socket broke or was closed. */
  handleBroken(now: number, link: number): void {
    this.#frames = this.#frames.filter(([to]) => to !== link);
    if (this.#overlap?.link === link) this.#overlap = undefined;
    if (this.#dialer.link === link) {
      this.#spare = undefined;
      return this.#dialer.fail(now);
    }
    if (this.#current?.link !== link) return;
    const wasStable = now >= this.#current.openedAt + STABLE_MS;
    const wasHandingOver = this.#mustHandOver;
    this.#current = undefined;
    this.#endOverlap();
    this.events.push({ type: "disconnected", link, silent: false });
    if (this.#spare) return this.#switchToSpare(now, this.#spare);
    // A handover may take its time only while the old connection works. A resume has other doors to try.
    if (wasHandingOver && this.#dialer.isStuck(now, 1 / 3)) this.#dropDial();
    if (wasStable) this.#dialer.start(now);
    else this.#dialer.retry(now);
    this.#dial(now);
  }

  /** Does what is due: acknowledges, pings, dials, or changes connection. */
  handleTimeout(now: number): void {
    if (this.#current) {
      if (this.#ackAt <= now) this.#write(this.#channels.acknowledgeAll());
      const verdict = this.#heartbeat.check(now, this.#waitBeforeDialMs(now));
      if (verdict === "ping")
        this.#write([{ type: "ping", heartbeat: this.#heartbeat.intervalMs }]);
      if (verdict === "silent") {
        if (this.#mustHandOver && this.#dialer.isStuck(now, 1)) this.#dropDial();
        this.#dialer.start(now);
      }
    }
    if (this.#overlap && this.#overlap.until <= now) this.#endOverlap();
    const { link, deadline } = this.#dialer;
    if (link !== undefined && deadline <= now) this.#hangUp(now, link);
    this.#tendSpare(now);
    this.#dial(now);
  }

  /** A frame arrived. Those of a link that was hung up are ignored, and will come again. */
  handleFrame(now: number, link: number, arrived: DoorFrame): void {
    const frame = this.#assemble(now, link, arrived);
    if (!frame) return this.#hangUp(now, link);
    if (frame.type === "clock") {
      this.#clock = { link, millis: frame.millis, cameAt: now };
      return;
    }
    if (this.#spare?.link === link) return this.#handleAtSpare(now, this.#spare, frame);
    if (this.#dialer.link === link) return this.#handleGreeting(now, link, frame);
    if (this.#overlap?.link === link) return this.#handleOverlapping(now, link, frame);
    const current = this.#current;
    if (current?.link !== link) return;
    if (frame.type === "heartbeat" && !this.#heartbeat.hearHeartbeat()) return;
    if (now >= (current.askedAt ?? now) + HANDOVER_MS) {
      current.askedAt = undefined;
      this.#dropDial();
    }
    if (this.#heartbeat.silentSince !== undefined && !this.#mustHandOver) this.#dropDial();
    this.#heartbeat.hear(now);
    this.#signOfLife.hear(now, frame);
    // A resume brings small frames first, and then the large one that the last connection was given
    // up for. So only a connection that speaks after it would have been given up shows progress.
    const trialMs = this.options.timing.patienceMs * (3 << this.#silences);
    if (now >= current.openedAt + trialMs) this.#silences = 0;
    // This needs no timer, since a connection that works answers pings.
    if (this.#tokens.takeRetry(now)) this.#sendToken();
    switch (frame.type) {
      case "moved":
        current.node = frame.node;
        this.#heartbeat.hasHeartbeats = false;
        return this.events.push(frame);
      case "expiring":
        current.hadExpiredToken = frame.seconds === 0;
        return this.events.push(frame);
      case "renewed":
        current.hadExpiredToken = false;
        this.#tokens.noteRenewed();
        return this.events.push(frame);
      case "renew_failed":
        this.#tokens.noteRefusedRenewal(now, isFinal(frame));
        return this.events.push(frame);
      case "handover":
        if (frame.doors.length === 0) return;
        current.askedAt = now;
        this.#tokens.notePass(frame.pass);
        this.#dialer.handOverTo(frame.doors);
        this.#dialer.start(now);
        return this.#dial(now);
      case "pong":
        this.#heartbeat.awaitsPong = false;
        return;
      case "behind":
        this.#heartbeat.behindUntil = now + frame.seconds * 1000;
        this.#heartbeat.hasHeartbeats = false;
        return;
      case "heartbeat":
      case "piece":
        return;
      case "again":
      case "joining":
        return this.#handleUnansweredJoin(frame);
      case "view":
      case "stale":
        return this.#handleView(frame);
      // A late answer, from when this connection was the spare.
      case "gone":
      case "alive":
      case "flowing":
        return;
      case "error":
        return isFinal(frame) && !(current.hadExpiredToken && this.#awaitsFetch(now, frame))
          ? this.fail(frame)
          : this.#hangUp(now, link);
      case "welcome":
      case "busy":
        return this.#hangUp(now, link);
      default:
        this.#handleChannelFrame(now, link, frame, Infinity);
        if (!this.#channels.hasOverlap) this.#endOverlap();
    }
  }

  /**
   * Gives the delivery for its last piece, and any other frame as it is. It gives nothing if the
   * pieces make no delivery.
   */
  #assemble(now: number, link: number, frame: DoorFrame): DoorFrame | undefined {
    const isRead = (link: number) => link === this.#current?.link || link === this.#overlap?.link;
    for (const other of this.#downloads.keys()) if (!isRead(other)) this.#downloads.delete(other);
    if (frame.type !== "piece" || !isRead(link)) return frame;
    const download = this.#downloads.get(link) ?? new Download(now);
    download.pieces.push(frame.bytes);
    if (frame.last) {
      this.#downloads.delete(link);
      return download.finish();
    }
    if (download.takePing(now)) this.#frames.push([link, { type: "ping" }]);
    this.#downloads.set(link, download);
    return frame;
  }

  /** The frames to write now. */
  takeFrames(now: number): [link: number, frame: ClientFrame][] {
    const frames = this.#frames.splice(0);
    for (const [link, frame] of frames) {
      if (frame.type !== "join") continue;
      const clock = this.#clock;
      const millis =
        clock?.link === link && now <= clock.cameAt + CLOCK_LASTS_MS ? clock.millis : 0;
      Object.assign(frame, { stamp: 0 }, this.#channels.get(frame.channel)?.stampJoin(millis));
    }
    if (this.#current) {
      for (let next; (next = this.#channels.nextFrame());) {
        frames.push([this.#current.link, next], ...this.#repeatOnOverlapping(next));
      }
      const { link } = this.#current;
      const sends = () => frames.some(([to]) => to === link);
      if (this.#signOfLife.isDue && !sends()) frames.push([link, { type: "ping" }]);
      if (sends()) this.#signOfLife.give(now);
      this.#heartbeat.expect(now, this.#channels.isExpecting);
    }
    if (!this.#channels.hasUnreported) this.#ackAt = Infinity;
    return frames;
  }

  #handleGreeting(now: number, link: number, frame: DoorFrame): void {
    if (this.#catchingUp?.link === link) {
      return this.#handleCatchingUp(
        now,
        link,
        this.#catchingUp.welcome,
        this.#catchingUp.token,
        frame,
      );
    }
    if (frame.type === "busy") this.#dialer.avoidDoor(now, frame.millis);
    if (frame.type === "error" && isFinal(frame)) return this.#handleRefusal(now, link, frame);
    if (frame.type === "error" && frame.code === "unavailable") this.#tokens.noteUnavailable();
    if (frame.type !== "welcome") return this.#hangUp(now, link);
    this.#handleWelcome(now, link, frame);
  }

  #handleCatchingUp(
    now: number,
    link: number,
    welcome: Welcome,
    token: number,
    frame: DoorFrame,
  ): void {
    if (frame.type === "expiring" && this.#tokens.isOfDial(token)) this.events.push(frame);
    if (frame.type === "renew_failed" && frame.code === "expired") {
      if (!this.#tokens.isInForce(token))
        return this.#handleRefusal(now, link, { ...frame, code: "denied" });
      // A lost connection may have accepted it in time, so it goes on trial.
      this.#tokens.noteCaughtUp(token);
      return this.#handleWelcome(now, link, welcome);
    }
    if (frame.type === "renew_failed" && isFinal(frame) && this.#tokens.isOfDial(token)) {
      return this.#handleRefusal(now, link, frame);
    }
    if (frame.type === "renewed" && this.#tokens.noteCaughtUp(token)) this.events.push(frame);
    if (frame.type === "renewed") this.#handleWelcome(now, link, welcome);
    else if (frame.type === "moved") welcome.node = frame.node;
    else if (frame.type !== "expiring" && frame.type !== "behind") this.#hangUp(now, link);
  }

  /**
   * No message may run with older claims than one before it. So a connection that lacks the token in
   * force is used only once it has accepted that. So is one whose hello had a new token, which only a
   * renewal holds against the one before. Returns whether it has to.
   */
  #catchUp(now: number, link: number, welcome: Welcome): boolean {
    const token = this.#tokens.lackingAtDial;
    if (token === undefined) return false;
    const before = this.#tokens.predecessorAtDial;
    if (before) this.#frames.push([link, { type: "recall", token: before.text }]);
    this.#frames.push([link, { type: "renew", token: token.text }]);
    this.#catchingUp = { link, welcome, token: token.number };
    this.#dialer.expectAnswer(now);
    return true;
  }

  #handleWelcome(now: number, link: number, frame: Welcome): void {
    this.#catchingUp = undefined;
    if (this.#catchUp(now, link, frame)) return;
    const tookMs = this.#dialer.noteWelcome(now);
    if (this.#mustHandOver) return this.#switch(now, link, frame, "handover");
    const { silentSince } = this.#heartbeat;
    if (!this.#current || silentSince === undefined) {
      return this.#switch(now, link, frame, this.#cause());
    }
    // The silent connection gets three times the patience in all. A path that held the dial up may hold it up too.
    const timeToSpeakMs = this.#patienceMs(now) * 3 - this.#waitBeforeDialMs(now) + tookMs * 2;
    const earliest = now + this.options.timing.patienceMs * 2;
    const switchAt = Math.max(silentSince + LONGEST_SILENCE_MS, earliest);
    this.#spare = new Spare(link, frame, now, timeToSpeakMs, switchAt);
    this.#tendSpare(now);
  }

  #handleRefusal(now: number, link: number, why: Failure): void {
    if (this.#tokens.noteRefusedHello()) this.events.push({ ...why, type: "renew_failed" });
    // While the old connection may work, a refusal ends only the new one.
    const goesOn = this.#tokens.hasAnother || this.#awaitsFetch(now, why) || !this.#isLost(now);
    return goesOn ? this.#hangUp(now, link) : this.fail(why);
  }

  /**
   * Whether the application may yet bring a token in place of a refused one. It is asked for one, since
   * no reminder comes when a provider withdraws a key.
   */
  #awaitsFetch(now: number, why: Failure): boolean {
    const mayRenew = this.renews && this.#wasConnected && why.code === "denied";
    if (mayRenew && this.#tokens.beginFetch(now))
      this.events.push({ type: "expiring", seconds: 0 });
    return this.#tokens.isFetching(now);
  }

  #handleAtSpare(now: number, spare: Spare, frame: DoorFrame): void {
    switch (frame.type) {
      case "gone":
        return this.#switchToSpare(now, spare);
      case "alive":
        this.#dialer.noteAnswer();
        return spare.hearAlive(now);
      case "pong":
        this.#dialer.noteAnswer();
        return spare.hearPong(now);
      case "flowing":
        this.#dialer.noteAnswer();
        return spare.hearFlowing(now, now + LONGEST_SILENCE_MS);
      case "behind":
        return this.#dialer.expectAnswer(now + frame.seconds * 1000);
      case "moved":
        return void (spare.welcome.node = frame.node);
      case "expiring":
        return this.events.push(frame);
      // So a spare never holds up a drain.
      default:
        return this.#hangUp(now, spare.link);
    }
  }

  #tendSpare(now: number): void {
    if (!this.#spare || !this.#current) return;
    if (this.#spare.switchAt <= now) {
      this.#silences = Math.min(this.#silences + 1, MAX_SILENCES);
      this.#switchToSpare(now, this.#spare);
    } else if (this.#spare.takeProbe(now)) {
      this.#frames.push([this.#spare.link, { type: "probe", node: this.#current.node }]);
      this.#dialer.expectAnswer(now);
    }
  }

  #switchToSpare(now: number, spare: Spare): void {
    if (this.#current) {
      this.#close(this.#current.link);
      this.events.push({ type: "disconnected", link: this.#current.link, silent: true });
    }
    this.#current = this.#spare = undefined;
    if (this.#catchUp(now, spare.link, spare.welcome)) return;
    this.#switch(now, spare.link, spare.welcome, "resume");
  }

  #switch(now: number, link: number, { node, doors, window }: Welcome, cause: Cause): void {
    this.#dialer.succeed();
    this.#dialer.offer(doors);
    this.#endOverlap();
    // An actor that can't be reached must not keep the old node from leaving.
    const until = now + this.options.timing.dialMs;
    const room = this.#tokens.currentHasNewest ? this.#channels.freeRoom : 0;
    this.#overlap = this.#current && { link: this.#current.link, until, room };
    this.#current = { link, node, openedAt: now };
    this.#wasConnected = true;
    this.#heartbeat.restart(now);
    this.#channels.window = window;
    this.#write(this.#renewal.openChannels(this.#overlap !== undefined));
    if (!this.#channels.hasOverlap) this.#endOverlap();
    this.events.push({ type: "connected", link, node, cause });
  }

  /** Whatever is ignored here comes again on the new connection. */
  #handleOverlapping(now: number, link: number, frame: DoorFrame): void {
    if (!("seq" in frame) && frame.type !== "ack") return;
    const state = this.#channels.get(frame.channel);
    // The new door would take a message that it has never seen for a gap.
    if (state?.overlaps) this.#handleChannelFrame(now, link, frame, state.lastSent);
  }

  /** The message for the old connection too, if its actor may still deliver there. */
  #repeatOnOverlapping(frame: ClientFrame): [link: number, frame: ClientFrame][] {
    if (!this.#overlap || (frame.type !== "tell" && frame.type !== "ask")) return [];
    const state = this.#channels.get(frame.channel);
    const cost = MESSAGE_COST + byteLength(frame.name) + frame.body.length;
    if (!state?.overlaps || state.lastSentBefore + 1 !== frame.seq || cost > this.#overlap.room)
      return [];
    state.lastSentBefore += 1;
    this.#overlap.room -= cost;
    // It acknowledges nothing, or the actor might forget what the new door has yet to get.
    return [[this.#overlap.link, { ...frame, received: 0 }]];
  }

  #handleUnansweredJoin(frame: Extract<DoorFrame, { type: "again" | "joining" }>): void {
    const state = this.#channels.get(frame.channel);
    if (!state || state.binding !== undefined) return;
    if (frame.type === "joining") {
      state.stamp += frame.waited;
      return;
    }
    this.#write([state.join(), ...state.watch()]);
  }

  #handleView(frame: ViewFrame): void {
    const state = this.#channels.get(frame.channel);
    if (state?.view === undefined) return;
    if (frame.type === "stale") return this.events.push(frame);
    const { channel, version, whole, body } = frame;
    if (frame.confirm) this.#write([{ type: "seen", channel, version }]);
    if (!whole && state.view === 0) return;
    state.view = version;
    this.events.push({ type: "viewed", channel, whole, body });
  }

  /** Messages after `most` are not taken for acknowledged. */
  #handleChannelFrame(now: number, link: number, frame: ChannelFrame, most: number): void {
    const { channel } = frame;
    const state = this.#channels.get(channel);
    if (!state) return;
    if (frame.type === "joined" || frame.type === "resumed") this.#tokens.endFetch();
    if (frame.type === "joined") {
      if (state.binding !== undefined) return;
      this.#channels.update(state, () => (state.binding = frame.binding));
      return this.events.push({ type: "joined", channel });
    }
    if (frame.type === "again" || frame.type === "joining") return;
    if (frame.type === "resumed") {
      return this.#channels.update(state, () => state.endOverlap());
    }
    if (frame.type === "credit") {
      this.#channels.update(state, () => (state.credited = Math.max(state.credited, frame.upto)));
      return;
    }
    if (frame.type === "skip") {
      this.#channels.update(state, () => (state.received = Math.max(state.received, frame.seq)));
      return;
    }
    const isGap = "seq" in frame && frame.seq > state.received + 1;
    if (isGap || frame.ack > state.lastSeq) return this.#hangUp(now, link);
    if ("seq" in frame && frame.seq > state.received) this.#deliver(now, state, frame);
    const ack = Math.min(frame.ack, most);
    if (ack > state.ack) {
      this.#channels.update(state, () => state.acknowledge(ack));
      this.events.push({ type: "acked", channel, ack });
    }
    if (frame.type === "closed") {
      this.#channels.remove(state);
      this.events.push({ ...frame, ack: state.ack });
    }
  }

  #deliver(now: number, state: ChannelState, delivery: Delivery): void {
    this.#channels.update(state, () => {
      const again = state.receive(delivery);
      this.events.push({ type: "delivered", channel: state.channel, delivery, again });
      if (state.isAckUrgent) this.#write([state.ackFrame()]);
      else this.#ackAt = Math.min(this.#ackAt, now + ACK_DELAY_MS);
    });
  }

  /** Without a connection nothing is kept, since the next starts every channel afresh. */
  #write(frames: ClientFrame[]): void {
    if (this.#current) for (const frame of frames) this.#frames.push([this.#current.link, frame]);
  }

  #sendToken(): void {
    // The old door would pass later messages on with the claims of the token before.
    if (this.#overlap) this.#overlap.room = 0;
    if (this.#current) this.#write(this.#renewal.sendToken());
  }

  /** What a connection that is dialled now would be for. */
  #cause(): Cause {
    if (this.#mustHandOver && this.#heartbeat.silentSince === undefined) return "handover";
    return this.#wasConnected ? "resume" : "first";
  }

  /** Whether there is no connection, or no more hope for it. */
  #isLost(now: number): boolean {
    return !this.#current || now >= (this.#heartbeat.silentSince ?? now) + LONGEST_SILENCE_MS;
  }

  /** How long the door may take to answer a ping, by what it has lately taken. */
  #patienceMs(now: number): number {
    const usual = this.options.timing.patienceMs * 2 ** this.#silences;
    return Math.max(usual, this.#heartbeat.slownessMs(now) * 2);
  }

  /**
   * How long a ping stays unanswered before the cluster is asked. Only that tells a slow node from
   * one that has died since, so slow answers at most double it.
   */
  #waitBeforeDialMs(now: number): number {
    return Math.min(this.#patienceMs(now), this.options.timing.patienceMs * 2);
  }

  #dial(now: number): void {
    const dial = this.#dialer.dial(now, this.#cause(), this.#heartbeat.slownessMs(now));
    if (dial) this.events.push({ type: "dial", ...dial });
  }

  #dropDial(): void {
    this.#close(this.#dialer.link);
    this.#dialer.stop();
    this.#spare = undefined;
  }

  #endOverlap(): void {
    this.#close(this.#overlap?.link);
    this.#overlap = undefined;
  }

  #hangUp(now: number, link: number): void {
    this.#close(link);
    this.handleBroken(now, link);
  }

  #close(link: number | undefined): void {
    if (link === undefined) return;
    this.#frames = this.#frames.filter(([to]) => to !== link);
    this.events.push({ type: "hangup", link });
  }
}

/** Whether the same frames would be refused again on a new connection. */
function isFinal({ code }: Failure): boolean {
  return code === "denied" || code === "malformed" || code === "too_large";
}
