// The codecs of types that have no parts.

import { concat } from "../binary.js";
import type { Writer } from "../body.js";
import type { Reader } from "../reader.js";
import { type Codec, wrongType } from "./codec.js";
import { misfit, Step } from "./patch.js";

/** For a type whose values are read and written as they would be without one. */
function checked(name: string, fits: (value: unknown) => boolean): Codec {
  return {
    isPrimitive: true,
    read(input) {
      const value = input.value();
      if (!fits(value)) throw new RangeError(`${name} was expected`);
      return value;
    },
    write(output, value, depth) {
      if (!fits(value)) throw wrongType(name, value);
      output.value(value, depth);
    },
  };
}

/** One of up to 32 bits. It is a class, since engines inline its `read` into a list's loop. */
class Integer implements Codec {
  readonly isPrimitive = true;

  constructor(
    private readonly name: string,
    private readonly least: number,
    private readonly most: number,
  ) {}

  read(input: Reader): number {
    const value = input.value();
    if (!this.fits(value)) throw new RangeError(`${this.name} was expected`);
    return value;
  }

  write(output: Writer, value: unknown, depth: number): void {
    if (!this.fits(value)) throw wrongType(this.name, value);
    // An integer has no -0.
    output.value(value || 0, depth);
  }

  readMany(input: Reader, count: number): number[] {
    const items = new Array<number>(count);
    for (let index = 0; index < count; index++) items[index] = this.read(input);
    return items;
  }

  private fits(it: unknown): it is number {
    return typeof it === "number" && it >= this.least && it <= this.most && it === Math.floor(it);
  }
}

/** `wrap` cuts a number to the type's bits. One of 128 bits is sent as its bytes, the highest first. */
function large(name: string, bits: 64 | 128, wrap: typeof BigInt.asIntN): Codec {
  return {
    isPrimitive: true,
    read(input) {
      const sent = input.value();
      if (bits === 128 && sent instanceof Uint8Array && sent.length === 16) {
        return wrap(
          bits,
          sent.reduce((sum, byte) => (sum << 8n) | BigInt(byte), 0n),
        );
      }
      const value = Number.isSafeInteger(sent) ? BigInt(sent as number) : sent;
      if (typeof value === "bigint" && wrap(bits, value) === value) return value;
      throw new RangeError(`${name} was expected`);
    },
    write(output, value, depth) {
      if (typeof value !== "bigint" || wrap(bits, value) !== value) {
        throw wrongType(`a bigint that fits ${name}`, value);
      }
      const byte = (_: number, index: number) => Number((value >> BigInt(120 - 8 * index)) & 0xffn);
      output.value(bits === 64 ? value : new Uint8Array(16).map(byte), depth);
    },
  };
}

function float(bits: 32 | 64): Codec {
  return {
    isPrimitive: true,
    read(input) {
      const value = input.value();
      if (typeof value !== "number") throw new RangeError("a number was expected");
      return value;
    },
    write(output, value) {
      if (typeof value !== "number") throw wrongType("a number", value);
      if (bits === 32 && isFinite(value) && !isFinite(Math.fround(value))) {
        throw wrongType("an f32", value);
      }
      output.float(value, bits);
    },
  };
}

const bytes: Codec = {
  ...checked("a Uint8Array", (it) => it instanceof Uint8Array),
  isPrimitive: false,
  resize(value: Uint8Array, step, patch) {
    if (step !== Step.splice) throw misfit();
    const [start, end] = patch.range(value.length);
    const inserted = bytes.read(patch.input) as Uint8Array;
    // A patch has a splice for each run that has changed, and only its last changes the length.
    if (inserted.length === end - start) value.set(inserted, start);
    else value = concat([value.subarray(0, start), inserted, value.subarray(end)]);
    patch.changes.touch(value);
    return value;
  },
  read(input) {
    const value = input.value();
    if (!(value instanceof Uint8Array)) throw new RangeError("bytes were expected");
    // A copy, or a mirror would keep the whole message that brought them.
    const copy = new Uint8Array(value);
    input.made?.add(copy);
    return copy;
  },
};

const opaque: Codec = {
  isNullable: true,
  read(input) {
    const value = input.value();
    if (value instanceof Object) input.made?.add(value);
    return value;
  },
  write: (output, value, depth) => output.value(value, depth),
};

/** A struct without braces. A later release may give it fields. */
const empty: Codec = {
  read(input) {
    if (input.isAtMap()) {
      for (let left = input.mapLength(); left > 0; left--) {
        input.skip();
        input.skipField();
      }
    } else if (input.listLength() > 0) throw new RangeError("a struct was expected");
    return {};
  },
  write: (output, _, depth) => output.startList(0, depth + 1),
};

export const SCALARS = {
  opaque,
  empty,
  bytes,
  unit: { ...checked("null", (it) => it === null), isNullable: true },
  bool: checked("a boolean", (it) => typeof it === "boolean"),
  string: checked("a string", (it) => typeof it === "string"),
  char: checked("one character", (it) => typeof it === "string" && /^.$/su.test(it)),
  u8: new Integer("a u8", 0, 2 ** 8 - 1),
  u16: new Integer("a u16", 0, 2 ** 16 - 1),
  u32: new Integer("a u32", 0, 2 ** 32 - 1),
  u64: large("a u64", 64, BigInt.asUintN),
  u128: large("a u128", 128, BigInt.asUintN),
  i8: new Integer("an i8", -(2 ** 7), 2 ** 7 - 1),
  i16: new Integer("an i16", -(2 ** 15), 2 ** 15 - 1),
  i32: new Integer("an i32", -(2 ** 31), 2 ** 31 - 1),
  i64: large("an i64", 64, BigInt.asIntN),
  i128: large("an i128", 128, BigInt.asIntN),
  f32: float(32),
  f64: float(64),
} satisfies Record<string, Codec>;
