// Reads MessagePack. `@msgpack/msgpack` throws on some keys of maps, and players can choose those.

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** A map becomes an object, and those of its keys that are no strings are written as JSON. */
export function decodeBody(body: Uint8Array): unknown {
  const reader = new Reader(body);
  const value = reader.value();
  if (reader.left > 0) throw new RangeError("bytes follow a body's value");
  return value;
}

class Reader {
  #at = 0;
  readonly #view: DataView;

  constructor(private readonly body: Uint8Array) {
    this.#view = new DataView(body.buffer, body.byteOffset, body.length);
  }

  get left(): number {
    return this.body.length - this.#at;
  }

  value(): unknown {
    const tag = this.#unsigned(1);
    if (tag < 0x80) return tag;
    if (tag < 0x90) return this.#map(tag - 0x80);
    if (tag < 0xa0) return this.#array(tag - 0x90);
    if (tag < 0xc0) return decoder.decode(this.#bytes(tag - 0xa0));
    if (tag === 0xc0) return null;
    if (tag === 0xc1) throw new RangeError("a body has a byte that MessagePack doesn't use");
    if (tag < 0xc4) return tag === 0xc3;
    if (tag < 0xc7) return this.#bytes(this.#unsigned(1 << (tag - 0xc4)));
    if (tag < 0xca) return this.#extension(this.#unsigned(1 << (tag - 0xc7)));
    if (tag === 0xca) return this.#view.getFloat32(this.#skip(4));
    if (tag === 0xcb) return this.#view.getFloat64(this.#skip(8));
    if (tag < 0xd0) return this.#unsigned(1 << (tag - 0xcc));
    if (tag < 0xd4) return this.#signed(1 << (tag - 0xd0));
    if (tag < 0xd9) return this.#extension(1 << (tag - 0xd4));
    if (tag < 0xdc) return decoder.decode(this.#bytes(this.#unsigned(1 << (tag - 0xd9))));
    if (tag < 0xde) return this.#array(this.#unsigned(2 << (tag - 0xdc)));
    if (tag < 0xe0) return this.#map(this.#unsigned(2 << (tag - 0xde)));
    return tag - 0x100;
  }

  /** Returns where the bytes begin. */
  #skip(length: number): number {
    if (length > this.left) throw new RangeError("a body ends inside a value");
    return (this.#at += length) - length;
  }

  #bytes(length: number): Uint8Array {
    return this.body.subarray(this.#skip(length), this.#at);
  }

  #unsigned(length: number): number {
    const at = this.#skip(length);
    if (length === 8) return Number(this.#view.getBigUint64(at));
    if (length === 4) return this.#view.getUint32(at);
    return length === 2 ? this.#view.getUint16(at) : this.#view.getUint8(at);
  }

  #signed(length: number): number {
    const at = this.#skip(length);
    if (length === 8) return Number(this.#view.getBigInt64(at));
    if (length === 4) return this.#view.getInt32(at);
    return length === 2 ? this.#view.getInt16(at) : this.#view.getInt8(at);
  }

  /** Its bytes, without its type. */
  #extension(length: number): Uint8Array {
    return this.#bytes(1 + length).subarray(1);
  }

  #array(count: number): unknown[] {
    const items = [];
    while (items.length < count) items.push(this.value());
    return items;
  }

  #map(count: number): object {
    const entries = [];
    while (entries.length < count) {
      const key = this.value();
      entries.push([typeof key === "string" ? key : JSON.stringify(key), this.value()]);
    }
    // Unlike an assignment, this makes `__proto__` a key like any other.
    return Object.fromEntries(entries);
  }
}
