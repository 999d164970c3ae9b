// Which token to show. A new token may be bad while the old one is still good, so that is kept
// until a door has accepted another.

export class Tokens {
  /** The one to show next. */
  #newest: string;
  /** Whether it was replaced after the last hello that had it. */
  #isNew = false;
  #accepted: string | undefined;
  /** That of the last hello, unless that had a pass. */
  #inHello: string | undefined;
  /** Those of the renewals that have no answer yet. */
  #inRenewals: string[] = [];

  constructor(first: string) {
    this.#newest = first;
  }

  replace(token: string): void {
    this.#newest = token;
    this.#isNew = true;
  }

  forHello(pass: string | undefined): string {
    if (!pass) this.#isNew = false;
    this.#inHello = pass ? undefined : this.#newest;
    return pass || this.#newest;
  }

  forRenewal(): string | undefined {
    if (!this.#isNew) return undefined;
    this.#inRenewals.push(this.#newest);
    return this.#newest;
  }

  noteWelcome(): void {
    if (this.#inHello === this.#newest || this.#accepted === undefined) {
      this.#accepted = this.#inHello;
    }
  }

  /** Returns whether another token is worth a try. */
  noteRefusedHello(): boolean {
    return this.#inHello !== undefined && this.#giveUp(this.#inHello);
  }

  noteRenewed(): void {
    this.#accepted = this.#inRenewals.shift() ?? this.#accepted;
  }

  noteRefusedRenewal(isFinal: boolean): void {
    const token = this.#inRenewals.shift();
    if (token !== undefined && isFinal) this.#giveUp(token);
  }

  /** The connection that they were sent on is no longer heard. */
  forgetRenewals(): void {
    this.#inRenewals = [];
  }

  /** Returns whether the next token is another. */
  #giveUp(token: string): boolean {
    if (this.#newest === token) this.#newest = this.#accepted ?? token;
    return this.#newest !== token;
  }
}
