// Joins a session to its WebSockets and its timer.

import { decodeFrames, encodeMessages } from "./binary.js";
import { DecantError } from "./error.js";
import { Queue } from "./queue.js";
import type { SessionEvent } from "./session/api.js";
import type { Session } from "./session/session.js";

/** The part of a WebSocket that is used. The browser's has it, and so has the `ws` package's. */
export interface Socket {
  binaryType: string;
  send(message: Uint8Array<ArrayBuffer>): void;
  close(): void;
  /** Drops the connection without waiting for a peer that may be dead. */
  terminate?(): void;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
}

/** Less than this between the two clocks is their jitter. */
const SHORTEST_SLEEP_MS = 1000;

/** The events that are not about sockets. */
export type News = Exclude<SessionEvent, { type: "dial" | "hangup" }>;

export class Driver {
  readonly #sockets = new Map<number, Socket>();
  #timer: ReturnType<typeof setTimeout> | undefined;
  #wakeAt = Infinity;
  #flushing = false;
  /** How far the date was ahead of `performance.now()`, which may stand still while the device sleeps. */
  #leadMs = Date.now() - performance.now();
  /** What the game has yet to hear. */
  readonly #news = new Queue<News>();
  /**
   * Whether an ask was settled in this task. Its caller runs only after a chain of promises of any
   * length, and no listener may hear of a later turn before that.
   */
  #hasAnswered = false;

  constructor(
    private readonly session: Session,
    private readonly openSocket: (url: string) => Socket,
    private readonly report: (news: News) => void,
  ) {
    this.drive(() => {});
  }

  /**
   * Calls the session. What it then asks for is done after the caller's code, so that frames share
   * a WebSocket message and listeners never run inside a call.
   */
  drive<T>(call: (session: Session, now: number) => T): T {
    if (!this.#flushing) queueMicrotask(() => this.#flush());
    this.#flushing = true;
    return call(this.session, performance.now());
  }

  /** Leaves every channel before this call returns, since the page runs no later task. */
  leaveAtOnce(): void {
    this.#write(performance.now());
    this.session.leaveAtOnce();
    this.#write(performance.now());
  }

  /** Why a channel is over whose end the game has yet to hear of, if it is. */
  comingEndOf(channel: number): DecantError | undefined {
    const isEnd = (it: SessionEvent) =>
      it.type === "failed" || (it.type === "closed" && it.channel === channel);
    const end = this.#news.find(isEnd) ?? this.session.events.find(isEnd);
    if (end?.type === "closed") return new DecantError("channel", end);
    return end?.type === "failed" ? new DecantError("session", end) : undefined;
  }

  #flush(): void {
    do {
      for (const event of this.session.events.drain()) {
        if (event.type === "dial") this.#dial(event.link, event.url);
        else if (event.type === "hangup") this.#hangUp(event.link);
        else this.#news.push(event);
      }
      this.#reportNews();
    } while (this.session.events.length > 0);
    this.#flushing = false;
    const now = performance.now();
    const leadMs = Date.now() - now;
    if (leadMs - this.#leadMs > SHORTEST_SLEEP_MS) this.session.handleSleep();
    this.#leadMs = leadMs;
    this.#write(now);
    const { deadline } = this.session;
    // A timer that is early does no harm, so it isn't set anew for every frame.
    if (deadline < this.#wakeAt || deadline === Infinity) {
      clearTimeout(this.#timer);
      this.#wakeAt = deadline;
      // A background tab runs a timer only once a minute if another timer has set it.
      const wake = () => inNextTask(() => this.#wake());
      if (deadline < Infinity) this.#timer = setTimeout(wake, deadline - now + 1);
    }
  }

  #reportNews(): void {
    for (let news; (news = this.#news.at(0));) {
      if (this.#hasAnswered && news.type !== "acked") return;
      this.#news.shift();
      this.report(news);
      if (news.type !== "delivered" || !("to" in news.delivery)) continue;
      this.#hasAnswered = true;
      inNextTask(() => this.drive(() => (this.#hasAnswered = false)));
    }
  }

  #wake(): void {
    this.#wakeAt = Infinity;
    this.drive((session, now) => session.handleTimeout(now));
  }

  #write(now: number): void {
    const frames = this.session.takeFrames(now);
    for (const [link, socket] of this.#sockets) {
      const own = frames.filter(([to]) => to === link).map(([, frame]) => frame);
      for (const message of encodeMessages(own)) socket.send(message);
    }
  }

  #dial(link: number, url: string): void {
    const broken = () => {
      this.#hangUp(link);
      this.drive((session, now) => session.handleBroken(now, link));
    };
    let socket: Socket;
    try {
      socket = this.openSocket(url);
    } catch {
      return broken();
    }
    this.#sockets.set(link, socket);
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () =>
      this.drive((session, now) => session.handleOpened(now, link)),
    );
    socket.addEventListener("close", broken);
    socket.addEventListener("error", broken);
    socket.addEventListener("message", ({ data }) => {
      let frames;
      try {
        frames = decodeFrames(new Uint8Array(data as ArrayBuffer));
      } catch {
        return broken();
      }
      this.drive((session, now) => frames.forEach((f) => session.handleFrame(now, link, f)));
    });
  }

  #hangUp(link: number): void {
    const socket = this.#sockets.get(link);
    this.#sockets.delete(link);
    if (socket?.terminate) socket.terminate();
    else socket?.close();
  }
}

/** A timer would do, but browsers delay those: by a second in a background tab. */
function inNextTask(call: () => void): void {
  const { setImmediate } = globalThis as { setImmediate?(call: () => void): unknown };
  if (setImmediate) return void setImmediate(call);
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    call();
  };
  port2.postMessage(undefined);
}
