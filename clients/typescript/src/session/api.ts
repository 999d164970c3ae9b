// What goes into a session and what comes out. A link is a connection, numbered by its epoch.

import type { Delivery, Failure, TokenNews } from "../frames.js";

/** How quickly to notice a dead connection. The kernel of a dead node sends no reset. */
export interface Timing {
  /** Silence before a ping, while something is unacknowledged or unanswered. */
  busyMs: number;
  /**
   * The same otherwise. A client that only listens dials another door after this and `patienceMs`.
   * Once it has pinged, the door's heartbeats take the place of its pings.
   */
  idleMs: number;
  /** Silence after a ping before another connection is dialled beside it. It can double. */
  patienceMs: number;
  /** How long a door has to open a new connection, and then to welcome it. It grows likewise. */
  dialMs: number;
}

export const DEFAULT_TIMING: Timing = {
  busyMs: 700,
  idleMs: 2000,
  patienceMs: 1500,
  dialMs: 3000,
};

export interface SessionOptions {
  /** A random string that no other session of this subject has. */
  name: string;
  token: string;
  /** The first is dialled first. */
  doors: readonly string[];
  timing: Timing;
}

/** Why a connection is made. */
export type Cause = "first" | "handover" | "resume";

export type SessionEvent =
  | { type: "dial"; link: number; url: string }
  | { type: "hangup"; link: number }
  | { type: "connected"; link: number; node: string; cause: Cause }
  | { type: "disconnected"; link: number; silent: boolean }
  | { type: "moved"; node: string }
  | { type: "joined"; channel: number }
  | { type: "acked"; channel: number; ack: number }
  /** After a rewind, an actor answers or fails some asks `again`, which have had their answers. */
  | { type: "delivered"; channel: number; delivery: Delivery; again: boolean }
  | ({ type: "closed"; channel: number; ack: number } & Failure)
  /** The view of a watched channel if it is `whole`, and otherwise a patch to the last. */
  | { type: "viewed"; channel: number; whole: boolean; body: Uint8Array }
  | ({ type: "stale"; channel: number } & Failure)
  | TokenNews
  | ({ type: "failed" } & Failure);
