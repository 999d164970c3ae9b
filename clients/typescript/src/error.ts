import type { Code, Failure } from "./frames.js";

/**
 * Why a call failed. `scope` says what ended, and so what became of the message:
 * - `message`: the channel goes on. The message changed nothing, unless it is an ask that was to be
 *   answered in a later turn, or whose channel closed first: that did run, and
 *   fails as `expired` or `ended`.
 * - `channel`: what was unacknowledged never ran, unless the code is `expired` or `halted`.
 * - `session`: what was unacknowledged may have run.
 */
export class DecantError extends Error {
  override readonly name = "DecantError";
  readonly code: Code;

  constructor(
    readonly scope: "message" | "channel" | "session",
    { code, reason }: Failure,
  ) {
    super(`${code}: ${reason}`);
    this.code = code;
  }
}

/** An ask ran, and its handler answered with Rust's `Err`. The turn counts, with all that it changed. */
export class AnswerError extends Error {
  override readonly name = "AnswerError";

  /** `error` is what was inside the `Err`. */
  constructor(readonly error: unknown) {
    super("the actor answered with an error", { cause: error });
  }
}
