/** The extension for a nil inside Rust's `Some`. */
export const SOME_NIL = 127;

/**
 * Rust's `Some` around a value that is `null` itself, as in `Some(None)` and `Some(())`. A bare `null`
 * would be `None`. Around any other value it isn't needed, and never arrives.
 */
export class Some<T = unknown> {
  constructor(readonly value: T) {}

  /** The form that a JSON connection has for it. */
  toJSON(): { $some: T } {
    return { $some: this.value };
  }
}
