// The codecs of options, lists, tuples, maps and sets.

import type { Writer } from "../body.js";
import type { Reader } from "../reader.js";
import { Some } from "../some.js";
import { MapByValue, SetByValue } from "./by-value.js";
import { type Codec, wrongType } from "./codec.js";
import { misfit, type Patch, readIndex, Step } from "./patch.js";

/** Contents that may be `null` themselves are always inside a `Some`. */
export class OptionCodec implements Codec {
  readonly isNullable = true;

  constructor(private readonly inner: Codec) {}

  read(input: Reader): unknown {
    return input.isAtNil() ? this.#checkNil(input.value()) : this.#wrap(this.inner.read(input));
  }

  write(output: Writer, value: unknown, depth: number): void {
    if (value === null) return output.value(null, depth);
    if (this.inner.isNullable && !(value instanceof Some)) throw wrongType("a Some or null", value);
    let core: unknown = value;
    while (core instanceof Some) core = core.value;
    if (core === null && this.inner.isNullable) output.value(value, depth);
    else this.inner.write(output, this.#unwrap(value), depth);
  }

  enter(value: unknown, keys: Reader, patch: Patch): void {
    const contents = this.#unwrap(value);
    if (!this.inner.enter || contents === null) throw misfit();
    this.inner.enter(contents, keys, patch);
  }

  resize(value: unknown, step: number, patch: Patch): unknown {
    const contents = this.#unwrap(value);
    if (!this.inner.resize || contents === null) throw misfit();
    return this.#wrap(this.inner.resize(contents, step, patch));
  }

  #checkNil(nil: unknown): unknown {
    if (nil !== null && !this.inner.isNullable) throw new RangeError("a Some has nothing in it");
    return nil;
  }

  #wrap(contents: unknown): unknown {
    return this.inner.isNullable ? new Some(contents) : contents;
  }

  #unwrap(value: unknown): unknown {
    return this.inner.isNullable ? (value as Some).value : value;
  }
}

/** A list has one codec for all its items. A tuple has a `length`, and a codec for each. */
export class ListCodec implements Codec<unknown[]> {
  constructor(
    private readonly codecs: Codec[],
    private readonly length?: number,
  ) {}

  read(input: Reader): unknown[] {
    const count = input.listLength();
    if (count !== (this.length ?? count)) throw new RangeError(`${this.#name} was expected`);
    let items = this.length === undefined ? this.codecAt(0).readMany?.(input, count) : undefined;
    if (!items) {
      items = new Array<unknown>(count);
      for (let index = 0; index < count; index++) items[index] = this.codecAt(index).read(input);
    }
    input.made?.add(items);
    return items;
  }

  write(output: Writer, value: unknown, depth: number): void {
    if (!Array.isArray(value) || value.length !== (this.length ?? value.length)) {
      throw wrongType(this.#name, value);
    }
    output.startList(value.length, depth + 1);
    for (const [index, item] of value.entries()) this.codecAt(index).write(output, item, depth + 1);
  }

  enter(items: unknown[], keys: Reader, patch: Patch): void {
    const index = readIndex(keys, items.length);
    const before = patch.changes.count;
    items[index] = patch.apply(this.codecAt(index), items[index]);
    if (patch.changes.count > before) patch.changes.touch(items);
  }

  resize(items: unknown[], step: number, patch: Patch): unknown[] {
    if (step !== Step.splice) throw misfit();
    const [start, end] = patch.range(items.length);
    // Spread into `splice`, a long list would overflow the stack.
    const rest = items.slice(end);
    items.length = start;
    for (let left = patch.input.listLength(); left > 0; left--) {
      items.push(this.codecAt(items.length).read(patch.input));
    }
    for (const item of rest) items.push(item);
    if (items.length !== (this.length ?? items.length)) throw misfit();
    patch.changes.touch(items);
    return items;
  }

  private codecAt(index: number): Codec {
    return this.codecs[this.length === undefined ? 0 : index % this.length]!;
  }

  get #name(): string {
    return this.length === undefined ? "an array" : `an array of ${this.length}`;
  }
}

export class MapCodec implements Codec<Map<unknown, unknown>> {
  constructor(
    private readonly key: Codec,
    private readonly value: Codec,
  ) {}

  read(input: Reader): Map<unknown, unknown> {
    const map = this.key.isPrimitive ? new Map() : new MapByValue();
    const count = input.mapLength();
    for (let left = count; left > 0; left--) map.set(this.key.read(input), this.value.read(input));
    if (map.size < count) throw keysMerge();
    input.made?.add(map);
    return map;
  }

  write(output: Writer, map: unknown, depth: number): void {
    if (!(map instanceof Map)) throw wrongType("a Map", map);
    output.startMap(map.size, depth + 1);
    for (const [key, value] of map) {
      this.key.write(output, key, depth + 1);
      this.value.write(output, value, depth + 1);
    }
  }

  enter(map: Map<unknown, unknown>, keys: Reader, patch: Patch): void {
    const { skippedFields } = keys;
    const key = this.key.read(keys);
    const old = map.get(key);
    // A new row is set as a changed one is, and its key may differ in just the field that was skipped.
    if (old !== undefined && keys.skippedFields > skippedFields && patch.isAtNewValue()) {
      throw keysMerge();
    }
    const before = patch.changes.count;
    const next = patch.apply(this.value, old);
    if (patch.changes.count === before) return;
    if (!Object.is(old, next)) map.set(key, next);
    patch.changes.note(map, key, old === undefined ? "added" : "updated");
  }

  resize(map: Map<unknown, unknown>, step: number, patch: Patch): Map<unknown, unknown> {
    if (step !== Step.remove) throw misfit();
    for (let left = patch.input.mapLength(); left > 0; left--) {
      const key = this.key.read(patch.input);
      patch.input.skip();
      if (!map.delete(key)) throw misfit();
      patch.changes.note(map, key, "removed");
    }
    return map;
  }
}

export class SetCodec implements Codec<Set<unknown>> {
  constructor(private readonly key: Codec) {}

  read(input: Reader): Set<unknown> {
    const set = this.key.isPrimitive ? new Set() : new SetByValue();
    const count = input.listLength();
    for (let left = count; left > 0; left--) set.add(this.key.read(input));
    if (set.size < count) throw keysMerge();
    input.made?.add(set);
    return set;
  }

  write(output: Writer, set: unknown, depth: number): void {
    if (!(set instanceof Set)) throw wrongType("a Set", set);
    output.startList(set.size, depth + 1);
    for (const key of set) this.key.write(output, key, depth + 1);
  }

  resize(set: Set<unknown>, step: number, patch: Patch): Set<unknown> {
    if (step !== Step.keys) throw misfit();
    for (const key of this.read(patch.input)) {
      if (!set.delete(key)) throw misfit();
      patch.changes.note(set, key, "removed");
    }
    for (const key of this.read(patch.input)) {
      if (set.has(key)) throw misfit();
      patch.changes.note(set.add(key), key, "added");
    }
    return set;
  }
}

/** They do if they differ only in a field that these types lack. */
function keysMerge(): RangeError {
  return new RangeError("two keys would become one");
}
