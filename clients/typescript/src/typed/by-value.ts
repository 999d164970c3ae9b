// Collections whose keys are structs, tuples or lists. JavaScript's own would compare those by identity.

/** A text that two keys of one type share exactly if they are equal. */
function spell(key: unknown): string {
  if (typeof key === "string") return JSON.stringify(key);
  if (typeof key !== "object" || key === null) return String(key);
  if (Array.isArray(key) || key instanceof Uint8Array) return `[${Array.from(key, spell)}]`;
  return `{${Object.entries(key)
    .map(([name, part]) => `${spell(name)}:${spell(part)}`)
    .sort()}}`;
}

/** The one object that stands for each key of a collection. */
class Keys<K> {
  readonly #known = new Map<string, K>();

  find(key: K): K {
    return this.#known.get(spell(key)) ?? key;
  }

  add(key: K): K {
    const spelling = spell(key);
    if (!this.#known.has(spelling)) this.#known.set(spelling, key);
    return this.#known.get(spelling) as K;
  }

  remove(key: K): K {
    const known = this.find(key);
    this.#known.delete(spell(key));
    return known;
  }
}

export class MapByValue<K, V> extends Map<K, V> {
  #keys = new Keys<K>();

  override has(key: K): boolean {
    return super.has(this.#keys.find(key));
  }

  override get(key: K): V | undefined {
    return super.get(this.#keys.find(key));
  }

  override set(key: K, value: V): this {
    return super.set(this.#keys.add(key), value);
  }

  override delete(key: K): boolean {
    return super.delete(this.#keys.remove(key));
  }

  override clear(): void {
    this.#keys = new Keys();
    super.clear();
  }
}

export class SetByValue<K> extends Set<K> {
  #keys = new Keys<K>();

  override has(key: K): boolean {
    return super.has(this.#keys.find(key));
  }

  override add(key: K): this {
    return super.add(this.#keys.add(key));
  }

  override delete(key: K): boolean {
    return super.delete(this.#keys.remove(key));
  }

  override clear(): void {
    this.#keys = new Keys();
    super.clear();
  }
}
