/** First in, first out. `Array.shift` copies a long array each time. */
export class Queue<T> {
  #items: (T | undefined)[] = [];
  #head = 0;

  get length(): number {
    return this.#items.length - this.#head;
  }

  at(index: number): T | undefined {
    return this.#items[this.#head + index];
  }

  find(isWanted: (item: T) => boolean): T | undefined {
    return this.#items.find((item, at) => at >= this.#head && isWanted(item as T));
  }

  push(item: T): void {
    this.#items.push(item);
  }

  shift(): T | undefined {
    if (this.length === 0) return undefined;
    const item = this.#items[this.#head];
    this.#items[this.#head++] = undefined;
    if (this.#head >= this.length) {
      this.#items = this.#items.slice(this.#head);
      this.#head = 0;
    }
    return item;
  }

  /** Takes every item, those that are pushed meanwhile included. */
  *drain(): Generator<T> {
    while (this.length > 0) yield this.shift() as T;
  }
}
