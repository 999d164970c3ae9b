// The binary encoding: a tag byte, then the fields in order.

import {
  CODES,
  type ClientFrame,
  type DoorFrame,
  type Failure,
  SMALL_MESSAGE_BYTES,
  VERSION,
} from "./frames.js";

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** What a piece's tag, flag and length take. */
const PIECE_HEAD_BYTES = 4;

/** The most bytes that a number of 53 bits takes. */
const LONGEST_NUMBER = 8;

/** A number, a text or a body. A tag or a flag is a number below 128. */
type Field = number | string | Uint8Array;

function fieldsOf(frame: ClientFrame): Field[] {
  switch (frame.type) {
    case "hello": {
      const fields = [frame.token, frame.session ?? "", frame.epoch];
      return frame.window || frame.clock
        ? [frame.clock ? 0x15 : 0x0d, frame.version ?? VERSION, ...fields, frame.window ?? 0]
        : [0x01, ...fields];
    }
    case "join": {
      const fields = [frame.channel, frame.actor, Number(frame.subscribe)];
      const { repeat, stamp } = frame;
      if (stamp === undefined)
        return repeat === undefined ? [0x02, ...fields] : [0x0c, ...fields, repeat];
      return repeat === undefined ? [0x16, ...fields, stamp] : [0x17, ...fields, repeat, stamp];
    }
    case "resume":
      return [0x03, frame.channel, frame.actor, frame.binding, frame.ack, frame.received];
    case "tell":
    case "ask": {
      const tag = frame.type === "tell" ? 0x04 : 0x05;
      return [tag, frame.channel, frame.seq ?? 0, frame.received, frame.name, frame.body];
    }
    case "ack":
      return [0x06, frame.channel, frame.received];
    case "leave":
      return [0x07, frame.channel];
    case "trace":
      return [0x20, frame.channel, frame.parent];
    case "ping":
      return frame.heartbeat ? [0x18, frame.heartbeat] : [0x08];
    case "renew":
      return [0x09, frame.token];
    case "finish":
      return [0x14, frame.channel, frame.received];
    case "recall":
      return [0x13, frame.token];
    case "probe":
      return [0x0a, frame.node];
    case "want":
      return [0x0e, frame.channel, frame.upto, frame.bytes];
    case "piece":
      return [0x0f, Number(frame.last), frame.bytes];
    case "watch":
      return [0x11, frame.channel, frame.version];
    case "seen":
      return [0x12, frame.channel, frame.version];
    case "queued":
      return [0x10, frame.channel, frame.upto];
  }
}

export function concat(parts: ArrayLike<number>[]): Uint8Array<ArrayBuffer> {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

export function byteLength(text: string): number {
  return encoder.encode(text).length;
}

export function encodeFrame(frame: ClientFrame): Uint8Array {
  const fields = fieldsOf(frame).map((it) => (typeof it === "string" ? encoder.encode(it) : it));
  let most = 0;
  for (const field of fields)
    most += LONGEST_NUMBER + (typeof field === "number" ? 0 : field.length);
  const out = new Uint8Array(most);
  let at = 0;
  for (const field of fields) {
    let value = typeof field === "number" ? field : field.length;
    // Not shifts, which would cut the number to 32 bits.
    for (; value >= 128; value = Math.floor(value / 128)) out[at++] = (value % 128) + 128;
    out[at++] = value;
    if (typeof field === "number") continue;
    out.set(field, at);
    at += field.length;
  }
  return out.subarray(0, at);
}

/** Puts frames into small WebSocket messages, and cuts a large tell or ask into pieces for that. */
export function encodeMessages(frames: ClientFrame[]): Uint8Array<ArrayBuffer>[] {
  const messages: { bytes: number; frames: Uint8Array[] }[] = [];
  for (const encoded of frames.flatMap(encodeInPieces)) {
    let last = messages.at(-1);
    if (!last || last.bytes + encoded.length > SMALL_MESSAGE_BYTES) {
      messages.push((last = { bytes: 0, frames: [] }));
    }
    last.bytes += encoded.length;
    last.frames.push(encoded);
  }
  return messages.map((message) => concat(message.frames));
}

function encodeInPieces(frame: ClientFrame): Uint8Array[] {
  const whole = encodeFrame(frame);
  if (whole.length <= SMALL_MESSAGE_BYTES || !("body" in frame)) return [whole];
  const pieces = [];
  for (let at = 0; at < whole.length;) {
    const bytes = whole.subarray(at, (at += SMALL_MESSAGE_BYTES - PIECE_HEAD_BYTES));
    pieces.push(encodeFrame({ type: "piece", last: at >= whole.length, bytes }));
  }
  return pieces;
}

/** The frames of one WebSocket message. Throws if it holds anything else. */
export function decodeFrames(message: Uint8Array): DoorFrame[] {
  const input = new Reader(message);
  const frames = [];
  while (input.left > 0) frames.push(readFrame(input));
  return frames;
}

function readFrame(input: Reader): DoorFrame {
  const numbers = () => ({ channel: input.channel(), seq: input.number(), ack: input.number() });
  const tag = input.byte();
  switch (tag) {
    case 0x81:
      return { type: "welcome", node: input.text(), doors: input.texts(), window: input.number() };
    case 0x82:
      return { type: "joined", channel: input.channel(), binding: input.number() };
    case 0x83:
      return { type: "ack", channel: input.channel(), ack: input.number() };
    case 0x84:
      return { type: "answer", ...numbers(), to: input.number(), body: input.bytes() };
    case 0x85:
      return { type: "failed", ...numbers(), to: input.number(), ...input.failure() };
    case 0x86:
      return { type: "push", ...numbers(), name: input.text(), body: input.bytes() };
    case 0x87:
      return { type: "closed", channel: input.channel(), ack: input.number(), ...input.failure() };
    case 0x88:
      return { type: "moved", node: input.text() };
    case 0x89:
      return { type: "handover", doors: input.texts(), pass: input.text() };
    case 0x8a:
      return { type: "pong" };
    case 0x9e:
      return { type: "heartbeat" };
    case 0x8b:
      return { type: "error", ...input.failure() };
    case 0x8c:
      return { type: "renewed" };
    case 0x8d:
      return { type: "renew_failed", ...input.failure() };
    case 0x8e:
      return { type: "expiring", seconds: input.number() };
    case 0x8f:
      return { type: "skip", channel: input.channel(), seq: input.number() };
    case 0x90:
      return { type: "gone" };
    case 0x91:
      return { type: "alive" };
    case 0x92:
      return { type: "behind", seconds: input.number() };
    case 0x93:
      return { type: "resumed", channel: input.channel() };
    case 0x94:
      return { type: "credit", channel: input.channel(), upto: input.number() };
    case 0x9a:
      return { type: "busy", millis: input.number() };
    case 0x9d:
      return { type: "clock", millis: input.number() };
    case 0x95:
      return { type: "rewound", ...numbers(), ran: input.number() };
    case 0x96:
      return { type: "flowing" };
    case 0x98:
      return { type: "again", channel: input.channel() };
    case 0x99:
      return { type: "joining", channel: input.channel(), waited: input.number() };
    case 0x9b: {
      const [channel, version] = [input.channel(), input.number(2 ** 53)];
      const [whole, confirm] = [input.number(1) === 1, input.number(1) === 1];
      return { type: "view", channel, version, whole, confirm, body: input.bytes() };
    }
    case 0x9c:
      return { type: "stale", channel: input.channel(), ...input.failure() };
    case 0x97:
      return { type: "piece", last: input.number(1) === 1, bytes: input.bytes() };
    default:
      throw new RangeError(`no frame from a door starts with the byte ${tag}`);
  }
}

class Reader {
  #at = 0;

  constructor(private readonly input: Uint8Array) {}

  get left(): number {
    return this.input.length - this.#at;
  }

  byte(): number {
    const byte = this.input[this.#at++];
    if (byte === undefined) throw new RangeError("the message ends inside a frame");
    return byte;
  }

  number(most = Number.MAX_SAFE_INTEGER): number {
    let value = 0;
    for (let weight = 1; weight < 2 ** 64; weight *= 128) {
      const byte = this.byte();
      value += (byte % 128) * weight;
      if (value > most) break;
      if (byte < 128) return value;
    }
    throw new RangeError(`a number or length in a frame is over ${most}`);
  }

  channel(): number {
    return this.number(2 ** 32 - 1);
  }

  bytes(): Uint8Array {
    const length = this.number();
    if (length > this.left) throw new RangeError("the message ends inside a frame");
    return this.input.subarray(this.#at, (this.#at += length));
  }

  text(): string {
    return decoder.decode(this.bytes());
  }

  texts(): string[] {
    return Array.from({ length: this.number(this.left) }, () => this.text());
  }

  failure(): Failure {
    const code = CODES[this.byte()];
    if (code === undefined) throw new RangeError("a frame has an unknown code");
    return { code, reason: this.text() };
  }
}
