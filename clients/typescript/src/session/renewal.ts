// A new token, in its place among the messages.
//
// A message runs under the token that the application had set when it made the message. A `renew`
// never waits for older messages, or one stuck actor would hold up all channels. `queued` names them
// to the door instead.

import type { ClientFrame } from "../frames.js";
import type { ChannelState } from "./channel.js";
import type { Channels } from "./channels.js";
import type { Earlier, Purpose, Tokens } from "./tokens.js";

export class Renewal {
  constructor(
    private readonly tokens: Tokens,
    private readonly channels: Channels,
  ) {}

  setToken(token: string): void {
    this.#forgetSpentTokens();
    const waiting = this.channels.all().filter((state) => state.ack < state.lastSeq);
    this.tokens.replace(
      token,
      waiting.map(({ channel, lastSeq }) => ({ channel, upto: lastSeq })),
    );
  }

  /** The frames that give the open connection the newest token. */
  sendToken(): ClientFrame[] {
    return this.#renew(this.tokens.earlier.at(-1), this.tokens.newest, "new");
  }

  /** The frames that open every channel on a new connection, each under the token of its oldest message. */
  openChannels(overlaps: boolean): ClientFrame[] {
    this.#forgetSpentTokens();
    const first = this.tokens.noteSwitch();
    const unopened = new Set(this.channels.all());
    const frames: ClientFrame[] = [];
    let before: Earlier | undefined;
    const show = (token: string, purpose: Purpose): void => {
      if (token === (before?.token ?? first)) return;
      frames.push(...this.#renew(before, token, token === first ? "return" : purpose));
    };
    const open = (state: ChannelState | undefined): void => {
      if (state && unopened.delete(state))
        frames.push(
          this.channels.update(state, () => state.open(overlaps)),
          ...state.watch(),
        );
    };
    for (const earlier of this.tokens.earlier) {
      show(earlier.token, "replay");
      for (const { channel } of earlier.lastMessages) open(this.channels.get(channel));
      before = earlier;
    }
    show(this.tokens.newest, "new");
    for (const state of unopened) open(state);
    return frames;
  }

  #renew(before: Earlier | undefined, token: string, purpose: Purpose): ClientFrame[] {
    const unsent = (before?.lastMessages ?? []).filter(
      ({ channel, upto }) => (this.channels.get(channel)?.lastSent ?? upto) < upto,
    );
    this.tokens.noteRenewal(token, purpose);
    return [
      ...unsent.map((last) => ({ type: "queued" as const, ...last })),
      { type: "renew", token },
    ];
  }

  #forgetSpentTokens(): void {
    for (const earlier of this.tokens.earlier) {
      earlier.lastMessages = earlier.lastMessages.filter(
        ({ channel, upto }) => (this.channels.get(channel)?.ack ?? upto) < upto,
      );
    }
    this.tokens.earlier = this.tokens.earlier.filter(({ lastMessages }) => lastMessages.length > 0);
  }
}
