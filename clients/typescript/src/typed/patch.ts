// Applies the patches of docs/client-protocol.md to a typed value, in place.

import { Reader } from "../reader.js";
import { ChangeLog } from "./changes.js";
import type { Codec } from "./codec.js";

export const Step = {
  replace: 0,
  members: 1,
  remove: 2,
  tableOfMembers: 3,
  elements: 4,
  splice: 5,
  tableOfElements: 6,
  keys: 7,
} as const;

export function misfit(): RangeError {
  return new RangeError("a patch doesn't fit the mirror");
}

/** The cell of a table that is being set: the rest of its path, and its value. */
interface Cell {
  readonly path: Reader;
  keysLeft: number;
  readonly column: Reader;
}

/** The body of one `view` frame. After an error, the value may be partly changed. */
export class Patch {
  readonly changes = new ChangeLog();
  readonly input: Reader;
  #cell: Cell | undefined;

  constructor(body: Uint8Array) {
    this.input = new Reader(body);
    this.input.made = this.changes.made;
  }

  /** Reads a whole value, and returns it. `old` is `undefined` where there was none. */
  replace(codec: Codec, old: unknown): unknown {
    return this.changes.merge(old, codec.read(this.#cell?.column ?? this.input));
  }

  /** Applies what comes next to this value, and returns the result. */
  apply(codec: Codec, value: unknown): unknown {
    const cell = this.#cell;
    if (cell ? cell.keysLeft-- === 0 : !this.input.isAtList()) return this.replace(codec, value);
    if (cell) return this.#enter(codec, value, cell.path);
    for (let steps = this.input.listLength(); steps > 0; steps--) value = this.#step(codec, value);
    if (value === undefined) throw misfit();
    return value;
  }

  /** Whether what comes next replaces its value whole. It is not for the cell of a table. */
  isAtNewValue(): boolean {
    const ahead = new Reader(this.input.body, this.input.at);
    if (!ahead.isAtList()) return true;
    return ahead.listLength() > 0 && ahead.listLength() > 0 && ahead.value() === Step.replace;
  }

  /** Drops what comes next, which is for a field that only a newer game has. */
  skip(): void {
    (this.#cell?.column ?? this.input).skip();
  }

  /** Reads the start and the end of what a splice removes from so many items. */
  range(length: number): [number, number] {
    const start = readIndex(this.input, length + 1);
    return [start, start + readIndex(this.input, length + 1 - start)];
  }

  #step(codec: Codec, value: unknown): unknown {
    const { input } = this;
    const length = input.listLength();
    const step = readIndex(input, Step.keys + 1);
    if (step === Step.replace) return this.replace(codec, value);
    if (step === Step.members || step === Step.elements) {
      for (let left = input.mapLength(); left > 0; left--) this.#enter(codec, value, input);
    } else if (step === Step.tableOfMembers || step === Step.tableOfElements) {
      const keysAt = this.#passOver().at;
      for (let left = length - 2; left > 0; left -= 2) this.#column(codec, value, keysAt);
    } else {
      if (!codec.resize || value == null) throw misfit();
      return codec.resize(value, step, this);
    }
    return value;
  }

  #column(codec: Codec, value: unknown, keysAt: number): void {
    const [keys, path] = [new Reader(this.input.body, keysAt), this.#passOver()];
    const [rows, depth, pathAt] = [keys.listLength(), path.listLength(), path.at];
    const cell = (this.#cell = { path, keysLeft: depth, column: this.input.column(rows) });
    for (let row = 0; row < rows; row++) {
      path.at = pathAt;
      cell.keysLeft = depth;
      this.#enter(codec, value, keys);
    }
    this.#cell = undefined;
  }

  #enter(codec: Codec, value: unknown, keys: Reader): unknown {
    if (!codec.enter || value == null) throw misfit();
    codec.enter(value, keys, this);
    return value;
  }

  /** Skips a value, and returns a reader that is at it. */
  #passOver(): Reader {
    const reader = new Reader(this.input.body, this.input.at);
    this.input.skip();
    return reader;
  }
}

/** Reads a number from 0 up to, but not including, `end`. */
export function readIndex(input: Reader, end: number): number {
  const index = input.value();
  if (typeof index !== "number" || index >>> 0 !== index || index >= end) throw misfit();
  return index;
}
