// What one frame has changed in a mirror.

import { MapByValue } from "./by-value.js";

type Keyed<K> = ReadonlyMap<K, unknown> | ReadonlySet<K>;

/** What has changed in a view since the last call of `onView`. Ask it about parts of that view. */
export interface Changes {
  /** Whether the mirror had no view before this one. Then drop all that was drawn from an earlier one. */
  readonly isFirst: boolean;
  /** Whether this struct, list, map or set is new, or anything in it has changed. */
  has(part: object): boolean;
  /** The keys that are new in this map or set. If it is new itself, those are all. */
  added<K>(part: Keyed<K>): K[];
  /** The keys that it no longer has. */
  removed<K>(part: Keyed<K>): K[];
  /** The keys that this map had before, and whose values have changed. */
  updated<K>(part: ReadonlyMap<K, unknown>): K[];
}

type Fate = "added" | "removed" | "updated";

export class ChangeLog implements Changes {
  /** It grows with each change, so a part has changed if it grew while that part was patched. */
  count = 0;
  isFirst = false;
  readonly made = new Set<object>();
  readonly #touched: object[] = [];
  /** Most games never ask for this, so it is made when one does. */
  #touchedSet: Set<object> | undefined;
  readonly #fates = new Map<object, Map<unknown, Fate>>();

  has(part: object): boolean {
    return this.made.has(part) || (this.#touchedSet ??= new Set(this.#touched)).has(part);
  }

  added<K>(part: Keyed<K>): K[] {
    return this.made.has(part) ? [...part.keys()] : this.#keys(part, "added");
  }

  removed<K>(part: Keyed<K>): K[] {
    return this.#keys(part, "removed");
  }

  updated<K>(part: ReadonlyMap<K, unknown>): K[] {
    return this.#keys(part, "updated");
  }

  touch(part: object): void {
    this.count++;
    this.#touched.push(part);
  }

  note(part: object, key: unknown, fate: Fate): void {
    this.touch(part);
    let fates = this.#fates.get(part);
    if (!fates) {
      fates = part instanceof MapByValue ? new MapByValue() : new Map();
      this.#fates.set(part, fates);
    }
    fates.set(key, fate);
  }

  /**
   * Returns a value that equals `next`, and notes how it differs from `old`. That is `old` itself if it
   * can be changed in place, so a whole view after a crash is reported as a patch would be.
   */
  merge(old: unknown, next: unknown): unknown {
    if (Object.is(old, next)) return old;
    if (typeof old === "object" && typeof next === "object" && old && next) {
      if (old instanceof Map && next instanceof Map) return this.#mergeMap(old, next);
      if (old instanceof Set && next instanceof Set) return this.#mergeSet(old, next);
      if (Array.isArray(old) && Array.isArray(next)) return this.#mergeList(old, next);
      if (old instanceof Uint8Array && next instanceof Uint8Array) {
        if (old.length === next.length && old.every((byte, at) => byte === next[at])) return old;
      } else if (haveSameFields(old, next)) {
        return this.#mergeFields(old as Record<string, unknown>, next);
      }
    }
    this.count++;
    return next;
  }

  #mergeMap(old: Map<unknown, unknown>, next: Map<unknown, unknown>): object {
    this.#removeOthers(old, next);
    for (const [key, value] of next) {
      const [before, fate] = [this.count, old.has(key) ? "updated" : "added"] as const;
      old.set(key, this.merge(old.get(key), value));
      if (this.count > before) this.note(old, key, fate);
    }
    return old;
  }

  #mergeSet(old: Set<unknown>, next: Set<unknown>): object {
    this.#removeOthers(old, next);
    for (const key of next) if (!old.has(key)) this.note(old.add(key), key, "added");
    return old;
  }

  #removeOthers(old: Map<unknown, unknown> | Set<unknown>, next: Keyed<unknown>): void {
    for (const key of old.keys()) {
      if (!next.has(key) && old.delete(key)) this.note(old, key, "removed");
    }
  }

  #mergeList(old: unknown[], next: unknown[]): object {
    const before = this.count;
    next.forEach((item, index) => (old[index] = this.merge(old[index], item)));
    if (old.splice(next.length).length > 0 || this.count > before) this.touch(old);
    return old;
  }

  #mergeFields(old: Record<string, unknown>, next: object): object {
    const before = this.count;
    for (const [name, value] of Object.entries(next)) old[name] = this.merge(old[name], value);
    if (this.count > before) this.touch(old);
    return old;
  }

  #keys<K>(part: Keyed<K>, wanted: Fate): K[] {
    const keys: K[] = [];
    this.#fates.get(part)?.forEach((fate, key) => fate === wanted && keys.push(key as K));
    return keys;
  }
}

function haveSameFields(one: object, other: object): boolean {
  const names = Object.keys(one);
  return (
    Object.getPrototypeOf(one) === Object.getPrototypeOf(other) &&
    names.length === Object.keys(other).length &&
    names.every((name) => Object.hasOwn(other, name))
  );
}
