// Which token to show. A new token may be bad while the old one is still good, so that is kept
// until a door has accepted another. But no message may run under an older token than one before
// it, so nothing goes back behind the token in force: the last that a door has accepted, or has been
// sent and hasn't answered.

/** How long an application has to fetch a token, once a hello with its last one was denied. */
const FETCH_MS = 10_000;
/** How long after a door couldn't check a renewal it is sent again. */
const RETRY_MS = 5000;

/** A token that has been replaced while messages that were made under it were unacknowledged. */
export interface Earlier {
  token: string;
  /** The last such message of each channel. */
  lastMessages: { channel: number; upto: number }[];
}

/**
 * What a `renew` is for. The application is told the answer for its `new` token. A new connection gets
 * an earlier token as a `replay`, for that token's messages, and then must `return` to that of its hello.
 */
export type Purpose = "new" | "replay" | "return";

export class Tokens {
  /** Until when the application may yet bring a token, if it has been asked for one. */
  #fetchUntil: number | undefined;
  /** The one to show next. */
  #newest: string;
  /** The oldest first. */
  earlier: Earlier[] = [];
  /** Whose rights the connection in use has, and whose the one that is being dialled. */
  #ofCurrent = "";
  #ofDial = "";
  /** What the last request for a handover gave, and the token that it stands for. */
  #pass: { pass: string; token: string } | undefined;
  #accepted: string | undefined;
  /** Whether the next hello shows the token in force, because a door couldn't check the newest. */
  #goesBack = false;
  /** That of the last hello, unless that had a pass. */
  #inHello: string | undefined;
  /** Those of the renewals that have no answer yet. */
  #inRenewals: { token: string; purpose: Purpose }[] = [];
  #retryAt = Infinity;
  /** The last that this connection couldn't check. That another has accepted it changes nothing here. */
  #unchecked: string | undefined;

  constructor(first: string) {
    this.#newest = first;
  }

  replace(token: string, lastMessages: Earlier["lastMessages"]): void {
    this.earlier.push({ token: this.#newest, lastMessages });
    this.#newest = token;
    if (this.#fetchUntil !== undefined) this.#fetchUntil = -Infinity;
  }

  get newest(): string {
    return this.#newest;
  }

  get currentHasNewest(): boolean {
    return this.#ofCurrent === this.#newest;
  }

  notePass(pass: string | undefined): void {
    this.#pass = pass ? { pass, token: this.#ofCurrent } : undefined;
  }

  forHello(mayShowPass: boolean): string {
    if (this.#pass && mayShowPass) {
      [this.#inHello, this.#ofDial] = [undefined, this.#pass.token];
      return this.#pass.pass;
    }
    this.#ofDial = this.#inHello = (this.#goesBack ? this.#inForce : undefined) ?? this.#newest;
    this.#goesBack = false;
    return this.#inHello;
  }

  /** The token in force, if the dialled connection has an older one. */
  get lackingAtDial(): string | undefined {
    return [this.#inForce, this.#newest].includes(this.#ofDial) ? undefined : this.#inForce;
  }

  /** The dialled connection has accepted this token. Returns whether it is the first to say so. */
  noteCaughtUp(token: string): boolean {
    const isFirst = this.#newest === token && this.#accepted !== token;
    if (isFirst || this.#inRenewals.some((it) => it.token === token)) this.#accepted = token;
    this.#ofDial = token;
    return isFirst;
  }

  noteRenewal(token: string, purpose: Purpose): void {
    this.#inRenewals.push({ token, purpose });
  }

  /** Whether messages must wait, because the connection may be left with an earlier token. */
  get isReplaying(): boolean {
    return this.#inRenewals.some(({ purpose }) => purpose === "return");
  }

  /** Returns whether to ask the application for a token, which is once between two acceptances. */
  beginFetch(now: number): boolean {
    if (this.#fetchUntil !== undefined) return false;
    this.#fetchUntil = now + FETCH_MS;
    return true;
  }

  isFetching(now: number): boolean {
    return now < (this.#fetchUntil ?? -Infinity);
  }

  noteWelcome(): void {
    this.#fetchUntil = undefined;
    if (this.#inHello === this.#newest || this.#accepted === undefined) {
      this.#accepted = this.#inHello;
    }
  }

  /** The door may lack the keys for the newest token, so that takes turns with the one in force. */
  noteUnavailable(): void {
    this.#goesBack = this.#inHello !== undefined && this.#inHello !== this.#inForce;
  }

  /** Whether the last hello had a token that no door has accepted yet. */
  get isHelloUntried(): boolean {
    return this.#inHello !== this.#accepted;
  }

  /** Returns whether another token is worth a try. */
  noteRefusedHello(): boolean {
    return this.#inHello !== undefined && this.#giveUp(this.#inHello);
  }

  noteRenewed(): Purpose {
    const renewal = this.#inRenewals.shift();
    if (renewal?.purpose === "new") this.#fetchUntil = this.#unchecked = undefined;
    if (renewal && !this.isReplaying) this.#accepted = renewal.token;
    this.#ofCurrent = renewal?.token ?? this.#ofCurrent;
    return renewal?.purpose ?? "new";
  }

  noteRefusedRenewal(now: number, isFinal: boolean): Purpose {
    const renewal = this.#inRenewals.shift();
    // Its messages would run under the replay before it.
    if (renewal?.purpose === "replay" && this.#ofCurrent !== this.#accepted) return "return";
    if (renewal?.purpose !== "new") return renewal?.purpose ?? "new";
    if (isFinal) this.#giveUp(renewal.token);
    else [this.#retryAt, this.#unchecked] = [now + RETRY_MS, renewal.token];
    return "new";
  }

  /** Returns whether to renew again, since the next `expiring` may be an hour away. */
  takeRetry(now: number): boolean {
    if (now < this.#retryAt) return false;
    this.#retryAt = Infinity;
    return this.#inRenewals.length === 0 && this.#unchecked === this.#newest;
  }

  /**
   * The connection of the last hello is used from now on. The one before is no longer heard.
   * Returns the token whose rights it has.
   */
  noteSwitch(): string {
    this.#inRenewals = [];
    this.#unchecked = this.#pass = undefined;
    return (this.#accepted = this.#ofCurrent = this.#ofDial);
  }

  /** A connection that is lost may have accepted a renewal, so that still counts. */
  get #inForce(): string | undefined {
    return this.#inRenewals.at(-1)?.token ?? this.#accepted;
  }

  /** Returns whether the next token is another. */
  #giveUp(token: string): boolean {
    if (this.#newest === token) this.#newest = this.#inForce ?? token;
    return this.#newest !== token;
  }
}
