// The frames of docs/client-protocol.md. Bodies are MessagePack.

/** A code's number on the wire is its place here. */
export const CODES = [
  "malformed",
  "too_large",
  "unknown",
  "denied",
  "panicked",
  "halted",
  "left",
  "ended",
  "too_slow",
  "expired",
  "superseded",
  "unavailable",
  "limited",
] as const;

/** Why a message, a channel or a connection failed or ended, for programs. */
export type Code = (typeof CODES)[number];

export interface Failure {
  code: Code;
  reason: string;
}

export interface Message {
  name: string;
  body: Uint8Array;
}

/** The largest WebSocket message that a client may send. */
export const MAX_MESSAGE_BYTES = 1 << 20;

/** The largest that a door always reads at once. A larger frame is cut into pieces. */
export const SMALL_MESSAGE_BYTES = 4000;

/** The version of the protocol. */
export const VERSION = 2;

/** The longest token that a door takes. */
export const MAX_TOKEN_BYTES = 8 << 10;

export type ClientFrame =
  | {
      type: "hello";
      token: string;
      session?: string;
      epoch: number;
      version?: number;
      window?: number;
      clock?: boolean;
    }
  | {
      type: "join";
      channel: number;
      actor: string;
      subscribe: boolean;
      repeat?: number;
      stamp?: number;
    }
  | {
      type: "resume";
      channel: number;
      actor: string;
      binding: number;
      ack: number;
      received: number;
    }
  | ({ type: "tell" | "ask"; channel: number; seq?: number; received: number } & Message)
  | { type: "ack"; channel: number; received: number }
  | { type: "leave"; channel: number }
  | { type: "want"; channel: number; upto: number; bytes: number }
  | { type: "piece"; last: boolean; bytes: Uint8Array }
  | { type: "finish"; channel: number; received: number }
  | { type: "queued"; channel: number; upto: number }
  | { type: "trace"; channel: number; parent: string }
  | { type: "watch" | "seen"; channel: number; version: number }
  | { type: "ping"; heartbeat?: number }
  | { type: "probe"; node: string }
  | { type: "renew" | "recall"; token: string };

export type Delivery = { channel: number; seq: number; ack: number } & (
  | { type: "answer"; to: number; body: Uint8Array }
  | ({ type: "failed"; to: number } & Failure)
  | ({ type: "push" } & Message)
  | { type: "rewound"; ran: number }
);

export type ViewFrame = { channel: number } & (
  | { type: "view"; version: number; whole: boolean; confirm: boolean; body: Uint8Array }
  | ({ type: "stale" } & Failure)
);

export type DoorFrame =
  | { type: "welcome"; node: string; doors: string[]; window: number }
  | { type: "joined"; channel: number; binding: number }
  | { type: "ack"; channel: number; ack: number }
  | { type: "resumed"; channel: number }
  | { type: "again"; channel: number }
  | { type: "joining"; channel: number; waited: number }
  | { type: "credit"; channel: number; upto: number }
  | { type: "busy"; millis: number }
  | { type: "clock"; millis: number }
  | { type: "skip"; channel: number; seq: number }
  | Delivery
  | ViewFrame
  | ({ type: "closed"; channel: number; ack: number } & Failure)
  | { type: "moved"; node: string }
  | { type: "handover"; doors: string[]; pass?: string }
  | { type: "pong" }
  | { type: "heartbeat" }
  | { type: "gone" }
  | { type: "alive" }
  | { type: "flowing" }
  | { type: "piece"; last: boolean; bytes: Uint8Array }
  | { type: "behind"; seconds: number }
  | ({ type: "error" } & Failure)
  | TokenNews;

/** What a door says about the connection's token. */
export type TokenNews =
  | { type: "renewed" }
  | ({ type: "renew_failed" } & Failure)
  | { type: "expiring"; seconds: number };
