// Reads MessagePack, either whole or item by item. Whatever doesn't fit throws a `RangeError`.

import { Some, SOME_NIL } from "./some.js";
import { decodeName, decodeText } from "./utf8.js";

/** Making a `DataView` of each body would take longer than reading a small one. */
const scratch = new DataView(new ArrayBuffer(8));

/** The extension for a patch's column of 32-bit floats. */
const FLOATS = 125;

export class Reader {
  /** If there is one, it gets each struct and collection that a codec makes from these bytes. */
  made: Set<object> | undefined = undefined;
  /** How many fields were skipped, since only a newer game has them. */
  skippedFields = 0;

  constructor(
    readonly body: Uint8Array,
    public at = 0,
  ) {}

  /** Throws unless all has been read. */
  finish(): void {
    if (this.at < this.body.length) throw new RangeError("bytes follow a body's value");
  }

  /** Reads a value of any type. */
  value(): unknown {
    const tag = this.byte();
    if (tag < 0x80) return tag;
    if (tag === 0xcd) return this.unsigned(2);
    if (tag === 0xca) return this.float();
    return this.other(tag);
  }

  /** It is apart from `value`, so that an engine can inline the commonest numbers. */
  private other(tag: number): unknown {
    if (tag < 0x90) return this.map(tag - 0x80);
    if (tag < 0xa0) return this.list(tag - 0x90);
    if (tag < 0xc0) return decodeText(this.body, this.advance(tag - 0xa0), this.at);
    return tag < 0xe0 ? this.tagged(tag) : tag - 0x100;
  }

  skip(): void {
    for (let left = 1; left > 0; left--) {
      const tag = this.peek();
      if (this.isAtList()) left += this.listLength();
      else if (this.isAtMap()) left += 2 * this.mapLength();
      else if (tag >> 5 === 5) this.advance(1 + tag - 0xa0);
      else if ((tag >= 0xc7 && tag <= 0xc9) || (tag >= 0xd4 && tag <= 0xd8)) {
        this.advance(1 + this.extensionLength(this.byte()));
      } else this.value();
    }
  }

  /** Skips the value of a field that the types lack. */
  skipField(): void {
    this.skippedFields++;
    this.skip();
  }

  isAtList(): boolean {
    const tag = this.peek();
    return tag >> 4 === 9 || tag === 0xdc || tag === 0xdd;
  }

  isAtMap(): boolean {
    const tag = this.peek();
    return tag >> 4 === 8 || tag === 0xde || tag === 0xdf;
  }

  /** Whether a nil is next, inside any number of `Some`. */
  isAtNil(): boolean {
    const tag = this.peek();
    return tag === 0xc0 || tag === 0xd4;
  }

  listLength(): number {
    if (!this.isAtList()) throw new RangeError("a list was expected");
    const tag = this.byte();
    const count = tag < 0xa0 ? tag - 0x90 : this.unsigned(2 << (tag - 0xdc));
    if (this.at + count > this.body.length) throw endsEarly();
    return count;
  }

  mapLength(): number {
    if (!this.isAtMap()) throw new RangeError("a map was expected");
    const tag = this.byte();
    return tag < 0x90 ? tag - 0x80 : this.unsigned(2 << (tag - 0xde));
  }

  /** Reads exactly these bytes, if they are next. */
  take(bytes: Uint8Array): boolean {
    const { body, at } = this;
    if (at + bytes.length > body.length) return false;
    for (let index = 0; index < bytes.length; index++) {
      if (body[at + index] !== bytes[index]) return false;
    }
    this.at += bytes.length;
    return true;
  }

  /** Begins a table's column of so many values, and returns the reader that has them. */
  column(rows: number): Reader {
    if (this.isAtList()) {
      if (this.listLength() !== rows) throw new RangeError("a column doesn't fit its table");
      return this;
    }
    if (this.extensionLength(this.byte()) !== 4 * rows || this.byte() !== FLOATS) {
      throw new RangeError("a column doesn't fit its table");
    }
    let from = this.advance(4 * rows);
    const floats = new Reader(new Uint8Array(5 * rows));
    for (let to = 0; to < 5 * rows; to++) floats.body[to] = to % 5 ? this.body[from++]! : 0xca;
    return floats;
  }

  private tagged(tag: number): unknown {
    switch (tag) {
      case 0xc0:
        return null;
      case 0xc2:
      case 0xc3:
        return tag === 0xc3;
      case 0xc4:
      case 0xc5:
      case 0xc6:
        return this.body.subarray(this.advance(this.unsigned(1 << (tag - 0xc4))), this.at);
      case 0xcb:
        scratch.setInt32(0, this.word());
        scratch.setInt32(4, this.word());
        return scratch.getFloat64(0);
      case 0xcc:
      case 0xcd:
      case 0xce:
        return this.unsigned(1 << (tag - 0xcc));
      case 0xcf:
        return exactly(this.word() >>> 0, this.word() >>> 0);
      case 0xd0:
        return (this.byte() << 24) >> 24;
      case 0xd1:
        return (this.unsigned(2) << 16) >> 16;
      case 0xd2:
        return this.word();
      case 0xd3:
        return exactly(this.word(), this.word() >>> 0);
      case 0xd9:
      case 0xda:
      case 0xdb:
        return decodeText(this.body, this.advance(this.unsigned(1 << (tag - 0xd9))), this.at);
      case 0xdc:
      case 0xdd:
        return this.list(this.unsigned(2 << (tag - 0xdc)));
      case 0xde:
      case 0xdf:
        return this.map(this.unsigned(2 << (tag - 0xde)));
      default:
        return this.some(this.extensionLength(tag));
    }
  }

  /** Returns where the bytes begin. */
  private advance(length: number): number {
    const { at } = this;
    if (at + length > this.body.length) throw endsEarly();
    this.at = at + length;
    return at;
  }

  private peek(): number {
    if (this.at >= this.body.length) throw endsEarly();
    return this.body[this.at]!;
  }

  private byte(): number {
    return this.body[this.advance(1)]!;
  }

  private float(): number {
    scratch.setInt32(0, this.word(), true);
    return scratch.getFloat32(0, true);
  }

  /** Four bytes, with a sign. */
  private word(): number {
    const { body } = this;
    const at = this.advance(4);
    return (body[at]! << 24) | (body[at + 1]! << 16) | (body[at + 2]! << 8) | body[at + 3]!;
  }

  private unsigned(length: number): number {
    if (length === 4) return this.word() >>> 0;
    const at = this.advance(length);
    return length === 2 ? (this.body[at]! << 8) | this.body[at + 1]! : this.body[at]!;
  }

  private extensionLength(tag: number): number {
    if (tag >= 0xc7 && tag <= 0xc9) return this.unsigned(1 << (tag - 0xc7));
    if (tag >= 0xd4 && tag <= 0xd8) return 1 << (tag - 0xd4);
    throw new RangeError(`a body has the byte ${tag} where it can't be`);
  }

  private some(length: number): Some {
    const type = this.byte();
    const count = type === SOME_NIL && length === 1 ? this.byte() : 0;
    if (count === 0) {
      throw new RangeError(`a body has the MessagePack extension ${type}, which is not supported`);
    }
    let some = new Some<unknown>(null);
    for (let level = 1; level < count; level++) some = new Some(some);
    return some;
  }

  private list(count: number): unknown[] {
    if (this.at + count > this.body.length) throw endsEarly();
    const items = new Array<unknown>(count);
    for (let index = 0; index < count; index++) items[index] = this.value();
    return items;
  }

  private key(): unknown {
    const tag = this.peek();
    if (tag >> 5 !== 5) return this.value();
    return decodeName(this.body, this.advance(1 + tag - 0xa0) + 1, this.at);
  }

  /** Keys that are all texts, or all small integers, stay apart as an object's. */
  private map(count: number): object {
    const start = this.at;
    const map: Record<string | number, unknown> = {};
    for (let done = 0, texts = 0; done < count; done++) {
      const key = this.key();
      if (typeof key === "string" && texts++ === done && key !== "__proto__") {
        map[key] = this.value();
      } else if (typeof key === "number" && texts === 0 && Object.is(key, key | 0)) {
        map[key] = this.value();
      } else {
        const entries = new Reader(this.body, start).entriesOf(map, done);
        entries.push([key, this.value()]);
        while (entries.length < count) entries.push([this.value(), this.value()]);
        const hasOnlyTexts = entries.every(([key]) => typeof key === "string");
        // Unlike an assignment, this makes `__proto__` a key like any other.
        return Object.fromEntries(hasOnlyTexts ? entries : keptApart(entries));
      }
    }
    return map;
  }

  /** An object keeps neither the types nor the order of its keys, so those are read again. */
  private entriesOf(map: Record<string, unknown>, count: number): [unknown, unknown][] {
    return Array.from({ length: count }, () => {
      const key = this.value();
      this.skip();
      return [key, map[String(key)]];
    });
  }
}

function endsEarly(): RangeError {
  return new RangeError("a body ends inside a value");
}

function exactly(high: number, low: number): number | bigint {
  const rounded = high * 2 ** 32 + low;
  return Number.isSafeInteger(rounded) ? rounded : (BigInt(high) << 32n) + BigInt(low);
}

/**
 * Keys that differ can be the same as texts, as `None` and `Some("null")` are. Then one that is no
 * text keeps its name, since a player may have chosen the other. That gets its place behind it.
 */
function keptApart(entries: [unknown, unknown][]): [string, unknown][] {
  const names = entries.map(([key]) => (typeof key === "string" ? key : toJson(key)));
  const isText = (place: number) => typeof entries[place]?.[0] === "string";
  const owners = new Map<string, number>();
  names.forEach((name, place) => {
    const owner = owners.get(name);
    if (owner === undefined || (isText(owner) && !isText(place))) owners.set(name, place);
  });
  return names.map((name, place) => {
    while ((owners.get(name) ?? place) !== place) name += `#${place}`;
    return [name, entries[place]?.[1]];
  });
}

/** Unlike `JSON.stringify`, this takes a `bigint`. */
function toJson(value: unknown): string {
  if (typeof value === "bigint") return String(value);
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  if (value instanceof Some) return toJson(value.toJSON());
  if (Array.isArray(value)) return `[${value.map(toJson).join()}]`;
  return `{${Object.entries(value).map(([key, it]) => `${toJson(key)}:${toJson(it)}`)}}`;
}
