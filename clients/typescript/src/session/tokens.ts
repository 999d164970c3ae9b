// The application's tokens in their order, and which to show. A new token may be bad while the old
// one is still good, so that is kept until a door has accepted another. But no message may run under
// an older token than one before it, so nothing goes back behind the token in force: the last that a
// door has accepted, or has been sent and hasn't answered.

/** How long an application has to fetch a token, once its last one was denied. */
const FETCH_MS = 10_000;
/** How long after a door couldn't check a renewal it is sent again. */
const RETRY_MS = 5000;

export interface Token {
  /** They are numbered from 1, so 0 stands for none. */
  number: number;
  text: string;
  /** The last message that each channel made under it, or 0 for a join, while that is unconfirmed. */
  lastMessages: { channel: number; upto: number }[];
}

export class Tokens {
  /** The oldest first. Those that were refused are gone. */
  earlier: Token[] = [];
  newest: Token;
  #count = 1;
  #accepted = 0;
  /** Whose rights the connection in use has, and whose the one that is being dialled. */
  #ofCurrent = 0;
  #ofDial = 0;
  /** What the last hello showed. An `untried` token has yet to pass a renewal's checks. */
  #hello: "pass" | "token" | "untried" = "token";
  /** What the last request for a handover gave, and the token that it stands for. */
  #pass: { text: string; number: number } | undefined;
  /** Whether the next hello shows the token in force, because a door couldn't check the newest. */
  #goesBack = false;
  /** Those of the renewals that have no answer yet. */
  #inRenewals: number[] = [];
  #retryAt = Infinity;
  /** The last that this connection couldn't check. That another has accepted it changes nothing here. */
  #unchecked = 0;
  /** Until when the application may yet bring a token, if it has been asked for one. */
  #fetchUntil: number | undefined;

  constructor(first: string) {
    this.newest = { number: 1, text: first, lastMessages: [] };
  }

  get all(): Token[] {
    return [...this.earlier, this.newest];
  }

  replace(text: string): void {
    this.earlier.push(this.newest);
    this.newest = { number: ++this.#count, text, lastMessages: [] };
    if (this.#fetchUntil !== undefined) this.#fetchUntil = -Infinity;
  }

  /** Forgets the messages that no longer wait, and the tokens that nothing can go back to. */
  forgetSpent(waits: (last: Token["lastMessages"][number]) => boolean): void {
    for (const token of this.all) token.lastMessages = token.lastMessages.filter(waits);
    this.earlier = this.earlier.filter(
      ({ number, lastMessages }) => number >= this.#ofCurrent || lastMessages.length > 0,
    );
  }

  get currentHasNewest(): boolean {
    return this.#ofCurrent === this.newest.number;
  }

  notePass(text: string | undefined): void {
    this.#pass = text ? { text, number: this.#ofCurrent } : undefined;
  }

  forHello(mayShowPass: boolean): string {
    if (this.#pass && mayShowPass) {
      [this.#hello, this.#ofDial] = ["pass", this.#pass.number];
      return this.#pass.text;
    }
    // A recall is for a token that a door has judged, so one with messages goes first.
    const untried = this.earlier.find(
      (it) => this.#accepted > 0 && it.number > this.#inForce && it.lastMessages.length > 0,
    );
    const { number, text } =
      this.#find(this.#goesBack ? this.#inForce : 0) ?? untried ?? this.newest;
    this.#hello = [0, number].includes(this.#accepted) ? "token" : "untried";
    [this.#ofDial, this.#goesBack] = [number, false];
    return text;
  }

  /** The token that the dialled connection must accept in a renewal before it is used. */
  get lackingAtDial(): Token | undefined {
    const due = this.#find(Math.max(this.#ofDial, this.#inForce)) ?? this.#find(this.#inForce);
    return due?.number !== this.#ofDial || this.predecessorAtDial ? due : undefined;
  }

  /** The token that this renewal is to be held against, unless it can be the hello's. */
  get predecessorAtDial(): Token | undefined {
    const isUntried = this.#hello === "untried" && this.#ofDial !== this.#accepted;
    return isUntried ? this.#find(this.#accepted) : undefined;
  }

  /** The dialled connection has accepted this token. Returns whether it is the first to say so. */
  noteCaughtUp(number: number): boolean {
    const isFirst = number === this.newest.number && number !== this.#accepted;
    [this.#hello, this.#ofDial] = ["token", number];
    if (this.#find(number)) this.#accept(number);
    return isFirst;
  }

  noteRenewal(number: number): void {
    this.#inRenewals.push(number);
  }

  /** Returns whether to ask the application for a token, which is once until the fetch is ended. */
  beginFetch(now: number): boolean {
    if (this.#fetchUntil !== undefined) return false;
    this.#fetchUntil = now + FETCH_MS;
    return true;
  }

  isFetching(now: number): boolean {
    return now < (this.#fetchUntil ?? -Infinity);
  }

  /** A token has proved good. A welcome doesn't show that, since it may be one on trial. */
  endFetch(): void {
    this.#fetchUntil = undefined;
  }

  /**
   * A pass may have run out. Or the door lacks the keys for the newest token, so that takes turns with
   * the one in force.
   */
  noteUnavailable(): void {
    if (this.#hello === "pass") this.#pass = undefined;
    else this.#goesBack = this.#ofDial !== this.#inForce;
  }

  /** Gives the last hello's token up if it isn't in force, and says whether it did. */
  noteRefusedHello(): boolean {
    return this.#giveUp(this.#ofDial);
  }

  isInForce(number: number): boolean {
    return number === this.#inForce;
  }

  isOfDial(number: number): boolean {
    return number === this.#ofDial;
  }

  /** Whether the next hello shows another token than the last. */
  get hasAnother(): boolean {
    return this.newest.number !== this.#ofDial;
  }

  noteRenewed(): void {
    const number = this.#inRenewals.shift();
    if (number === undefined) return;
    [this.#ofCurrent, this.#unchecked] = [number, 0];
    this.#accept(number);
  }

  noteRefusedRenewal(now: number, isFinal: boolean): void {
    const number = this.#inRenewals.shift();
    if (number === undefined) return;
    if (isFinal) this.#giveUp(number);
    else [this.#retryAt, this.#unchecked] = [now + RETRY_MS, number];
  }

  /** Returns whether to renew again, since the next `expiring` may be an hour away. */
  takeRetry(now: number): boolean {
    if (now < this.#retryAt || this.#inRenewals.length > 0) return false;
    this.#retryAt = Infinity;
    return this.#unchecked === this.newest.number;
  }

  /**
   * The connection of the last hello is used from now on. The one before is no longer heard.
   * Returns the token whose rights it has.
   */
  noteSwitch(): number {
    [this.#inRenewals, this.#unchecked, this.#pass] = [[], 0, undefined];
    return (this.#accepted = this.#ofCurrent = this.#ofDial);
  }

  /** A connection that is lost may have accepted a renewal, so that still counts. */
  get #inForce(): number {
    return Math.max(this.#inRenewals.at(-1) ?? 0, this.#accepted);
  }

  #find(number: number): Token | undefined {
    return this.all.find((it) => it.number === number);
  }

  #accept(number: number): void {
    this.#accepted = Math.max(this.#accepted, number);
    this.endFetch();
  }

  /** A token that no door has accepted doesn't count, so the one before takes its messages. */
  #giveUp(number: number): boolean {
    const place = this.all.findIndex((it) => it.number === number);
    const [before, refused] = [this.all[place - 1], this.all[place]];
    if (!before || !refused || number <= this.#accepted || this.#inRenewals.includes(number)) {
      return false;
    }
    before.lastMessages = before.lastMessages.concat(refused.lastMessages);
    if (refused === this.newest) this.newest = before;
    this.earlier = this.earlier.filter((it) => it !== refused && it !== this.newest);
    return true;
  }
}
