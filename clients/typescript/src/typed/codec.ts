// What reads, writes and patches the values of one Rust type.

import { Writer } from "../body.js";
import { Reader } from "../reader.js";
import type { Patch } from "./patch.js";

export interface Codec<T = unknown> {
  /** Whether `===` tells if two of its values are equal. */
  readonly isPrimitive?: boolean;
  /** Whether `null` is one of its values. */
  readonly isNullable?: boolean;
  /** Throws a `RangeError` if the bytes have another type. */
  read(input: Reader): T;
  /** Reads so many values, more quickly than a loop that all codecs share. */
  readMany?(input: Reader, count: number): T[];
  /** Throws a `TypeError` if the value has another type. `depth` counts the lists and maps around it. */
  write(output: Writer, value: unknown, depth: number): void;
  /** Reads the name, key or index of a part from `keys`, and has the patch go on in that part. */
  enter?(value: T, keys: Reader, patch: Patch): void;
  /** Applies a step that removes or inserts parts, and returns the value. */
  resize?(value: T, step: number, patch: Patch): T;
}

export function encode(codec: Codec, value: unknown): Uint8Array {
  const output = new Writer();
  codec.write(output, value, 0);
  return output.finish();
}

export function decode(codec: Codec, body: Uint8Array): unknown {
  const input = new Reader(body);
  const value = codec.read(input);
  input.finish();
  return value;
}

/** For a value that the game wants to send. */
export function wrongType(expected: string, value: unknown): TypeError {
  const isShort = typeof value === "number" || typeof value === "bigint" || value == null;
  return new TypeError(`${expected} was expected, not ${isShort ? value : `this ${typeof value}`}`);
}

/** Puts the name of a field before the message of an error from within it. */
export function within(name: string, error: unknown): unknown {
  if (error instanceof Error) error.message = `${name}: ${error.message}`;
  return error;
}
