// Reads and writes MessagePack. `@msgpack/msgpack` throws on some keys of maps, which players can
// choose, and writes a `Map` as `{}` and a `Float32Array` as its bytes.

import { Reader } from "./reader.js";
import { Some, SOME_NIL } from "./some.js";

export { Some };

const encoder = new TextEncoder();

/** The deepest nesting that a node reads. */
const MAX_DEPTH = 64;

/** Throws a `TypeError` for what wouldn't arrive as it is. */
export function encodeBody(value: unknown): Uint8Array {
  const writer = new Writer();
  writer.value(value, 0);
  return writer.finish();
}

/**
 * A map becomes an object, and those of its keys that are no strings are written as JSON. An integer
 * that a `number` can't hold exactly becomes a `bigint`.
 */
export function decodeBody(body: Uint8Array): unknown {
  const reader = new Reader(body);
  const value = reader.value();
  reader.finish();
  return value;
}

export class Writer {
  #body = new Uint8Array(256);
  #view = new DataView(this.#body.buffer);
  #length = 0;

  /** A copy, because the buffer is larger than the body and would be kept with it. */
  finish(): Uint8Array {
    return this.#body.slice(0, this.#length);
  }

  value(value: unknown, depth: number): void {
    if (value === null || value === undefined) this.#tagged(0xc0);
    else if (typeof value === "boolean") this.#tagged(value ? 0xc3 : 0xc2);
    else if (typeof value === "number") this.#number(value);
    else if (typeof value === "bigint") this.#large(value);
    else if (typeof value === "string") this.#text(value);
    else if (value instanceof Some) this.#some(value, depth);
    else this.#object(value, depth + 1);
  }

  #some(some: Some, depth: number): void {
    let [value, count] = [some.value, 1];
    for (; value instanceof Some; value = value.value) checkDepth(++count);
    if (value === null || value === undefined) this.#tagged(0xd4, (SOME_NIL << 8) | count, 2);
    else this.value(value, depth);
  }

  /** It goes by the name of the class, since `instanceof` fails for an object of another frame. */
  #object(value: object, depth: number): void {
    const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
    if (kind === "Uint8Array") this.#binary(value as Uint8Array);
    else if (kind === "ArrayBuffer") this.#binary(new Uint8Array(value as ArrayBuffer));
    else if (kind === "Map") this.#map([...(value as Map<unknown, unknown>)], depth);
    else if (kind === "Object") this.#instance(value, depth);
    else if (isIterable(value) && kind !== "String") this.#list([...value], depth);
    else throw new TypeError(`a body can't hold a ${kind}; send a number or a text for it`);
  }

  /** Fields go before an iterator, since an actor would match a list to its own by position. */
  #instance(value: object, depth: number): void {
    const fields = Object.entries(value);
    if ("toJSON" in value && typeof value.toJSON === "function") {
      checkDepth(depth);
      this.value(value.toJSON(), depth);
    } else if (fields.length === 0 && isIterable(value)) {
      this.#list([...value], depth);
    } else if (fields.length === 0 && hasGetters(value)) {
      throw new TypeError("an object that has only getters would arrive empty; give it `toJSON`");
    } else {
      const present = fields.filter(([, it]) => it !== undefined);
      this.#map(present, depth);
    }
  }

  startMap(count: number, depth: number): void {
    checkDepth(depth);
    if (count < 16) this.#tagged(0x80 + count);
    else this.#twoOrFourBytes(0xde, count);
  }

  startList(count: number, depth: number): void {
    checkDepth(depth);
    if (count < 16) this.#tagged(0x90 + count);
    else this.#twoOrFourBytes(0xdc, count);
  }

  float(value: number, bits: 32 | 64): void {
    const at = this.#tagged(bits === 32 ? 0xca : 0xcb, 0, bits / 8);
    if (bits === 32) this.#view.setFloat32(at, value);
    else this.#view.setFloat64(at, value);
  }

  #map(entries: [unknown, unknown][], depth: number): void {
    this.startMap(entries.length, depth);
    for (const entry of entries) for (const part of entry) this.value(part, depth);
  }

  #list(items: unknown[], depth: number): void {
    this.startList(items.length, depth);
    for (const item of items) this.value(item, depth);
  }

  #number(value: number): void {
    if (!Number.isSafeInteger(value) || Object.is(value, -0)) this.float(value, 64);
    else if (value < -(2 ** 31) || value >= 2 ** 32) this.#eightBytes(BigInt(value));
    else if (value > 0xff) this.#twoOrFourBytes(0xcd, value);
    else if (value >= 0x80) this.#tagged(0xcc, value, 1);
    else if (value >= -32) this.#tagged(value);
    else if (value >= -0x80) this.#tagged(0xd0, value, 1);
    else if (value >= -0x8000) this.#tagged(0xd1, value, 2);
    else this.#tagged(0xd2, value, 4);
  }

  #large(value: bigint): void {
    if (Number.isSafeInteger(Number(value))) this.#number(Number(value));
    else if (value >= -(2n ** 63n) && value < 2n ** 64n) this.#eightBytes(value);
    else throw new TypeError(`${value} doesn't fit into 64 bits; send it as a text`);
  }

  #eightBytes(value: bigint): void {
    const at = this.#tagged(value < 0 ? 0xd3 : 0xcf, 0, 8);
    this.#view.setBigInt64(at, value);
  }

  #text(text: string): void {
    if (/\p{Surrogate}/u.test(text)) {
      throw new TypeError(
        "a text has half of a surrogate pair, as when it was cut inside an emoji",
      );
    }
    const bytes = encoder.encode(text);
    if (bytes.length < 32) this.#tagged(0xa0 + bytes.length);
    else if (bytes.length <= 0xff) this.#tagged(0xd9, bytes.length, 1);
    else this.#twoOrFourBytes(0xda, bytes.length);
    this.#raw(bytes);
  }

  #binary(bytes: Uint8Array): void {
    if (bytes.length <= 0xff) this.#tagged(0xc4, bytes.length, 1);
    else this.#twoOrFourBytes(0xc5, bytes.length);
    this.#raw(bytes);
  }

  /** The tag of the form with four bytes always follows that of the form with two. */
  #twoOrFourBytes(tag: number, value: number): void {
    if (value <= 0xffff) this.#tagged(tag, value, 2);
    else this.#tagged(tag + 1, value, 4);
  }

  /** Writes a tag and then the lowest bytes of a value, and returns where those begin. */
  #tagged(tag: number, value = 0, bytes = 0): number {
    const at = this.#grow(1 + bytes);
    this.#body[at] = tag;
    for (let index = bytes; index > 0; index--, value >>= 8) this.#body[at + index] = value;
    return at + 1;
  }

  #raw(bytes: Uint8Array): void {
    const at = this.#grow(bytes.length);
    this.#body.set(bytes, at);
  }

  /** Returns where the new bytes begin. It may replace the buffer and its view. */
  #grow(bytes: number): number {
    if (this.#length + bytes > this.#body.length) {
      const larger = new Uint8Array(2 * (this.#length + bytes));
      larger.set(this.#body);
      [this.#body, this.#view] = [larger, new DataView(larger.buffer)];
    }
    return (this.#length += bytes) - bytes;
  }
}

function isIterable(value: object): value is Iterable<unknown> {
  return Symbol.iterator in Object(value);
}

/** The root of all prototypes has a getter too, `__proto__`. */
function hasGetters(value: object): boolean {
  const parent = Object.getPrototypeOf(value);
  if (!parent || !Object.getPrototypeOf(parent)) return false;
  const members = Object.values(Object.getOwnPropertyDescriptors(parent));
  return members.some((it) => it.get) || hasGetters(parent);
}

/** A list or a map is a level even if it is empty. */
function checkDepth(level: number): void {
  if (level > MAX_DEPTH) throw new TypeError(`a body may nest ${MAX_DEPTH} levels deep at most`);
}
