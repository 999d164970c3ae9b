// Which token to show. A new token may be bad while the old one is still good, so that is kept
// until a door has accepted another.

/** How long an application has to fetch a token, once a hello with its last one was denied. */
const FETCH_MS = 10_000;
/** How long after a door couldn't check a renewal it is sent again. */
const RETRY_MS = 5000;

export class Tokens {
  /** Until when the application may yet bring a token, if it has been asked for one. */
  #fetchUntil: number | undefined;
  /** The one to show next. */
  #newest: string;
  /** Whether the last hello with a token, of a connection that was then used, had another. */
  #isNew = false;
  #accepted: string | undefined;
  /** Whether the next hello shows that one, because a door couldn't check the newest. */
  #goesBack = false;
  /** That of the last hello, unless that had a pass. */
  #inHello: string | undefined;
  /** Those of the renewals that have no answer yet. */
  #inRenewals: string[] = [];
  #retryAt = Infinity;
  /** The last that this connection couldn't check. That another has accepted it changes nothing here. */
  #unchecked: string | undefined;

  constructor(first: string) {
    this.#newest = first;
  }

  replace(token: string): void {
    this.#newest = token;
    this.#isNew = true;
    if (this.#fetchUntil !== undefined) this.#fetchUntil = -Infinity;
  }

  forHello(pass: string | undefined): string {
    this.#inHello = undefined;
    if (pass) return pass;
    this.#inHello = (this.#goesBack ? this.#accepted : undefined) ?? this.#newest;
    this.#goesBack = false;
    return this.#inHello;
  }

  forRenewal(): string | undefined {
    if (!this.#isNew) return undefined;
    this.#inRenewals.push(this.#newest);
    return this.#newest;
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

  /** The door may lack the keys for the newest token, so that takes turns with the accepted one. */
  noteUnavailable(): void {
    this.#goesBack = this.#inHello !== undefined && this.isHelloUntried;
  }

  /** Whether the last hello had a token that no door has accepted yet. */
  get isHelloUntried(): boolean {
    return this.#inHello !== this.#accepted;
  }

  /** Returns whether another token is worth a try. */
  noteRefusedHello(): boolean {
    return this.#inHello !== undefined && this.#giveUp(this.#inHello);
  }

  noteRenewed(): void {
    this.#fetchUntil = undefined;
    this.#unchecked = undefined;
    this.#accepted = this.#inRenewals.shift() ?? this.#accepted;
  }

  noteRefusedRenewal(now: number, isFinal: boolean): void {
    const token = this.#inRenewals.shift();
    if (token === undefined) return;
    if (isFinal) return void this.#giveUp(token);
    this.#retryAt = now + RETRY_MS;
    this.#unchecked = token;
  }

  /** Returns whether to renew again, since the next `expiring` may be an hour away. */
  takeRetry(now: number): boolean {
    if (now < this.#retryAt) return false;
    this.#retryAt = Infinity;
    return this.#inRenewals.length === 0 && this.#unchecked === this.#newest;
  }

  /** The connection of the last hello is used from now on. The one before is no longer heard. */
  noteSwitch(): void {
    if (this.#inHello !== undefined) this.#isNew = this.#inHello !== this.#newest;
    this.#inRenewals = [];
    this.#unchecked = undefined;
  }

  /** Returns whether the next token is another. */
  #giveUp(token: string): boolean {
    if (this.#newest === token) this.#newest = this.#accepted ?? token;
    return this.#newest !== token;
  }
}
