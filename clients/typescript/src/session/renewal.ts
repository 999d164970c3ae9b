// A new token, in its place among the messages.
//
// A join or a message runs under the token that the application had set when it made it. A `renew`
// never waits for older messages, or one stuck actor would hold up all channels. `queued` names them
// to the door instead.

import type { ClientFrame } from "../frames.js";
import type { ChannelState } from "./channel.js";
import type { Channels } from "./channels.js";
import type { Token, Tokens } from "./tokens.js";

export class Renewal {
  constructor(
    private readonly tokens: Tokens,
    private readonly channels: Channels,
  ) {}

  setToken(text: string): void {
    const noted = this.tokens.all.flatMap(({ lastMessages }) => lastMessages);
    const notedUpto = new Map(noted.map(({ channel, upto }) => [channel, upto]));
    for (const { channel, lastSeq: upto } of this.channels.all()) {
      if (notedUpto.get(channel) !== upto) this.tokens.newest.lastMessages.push({ channel, upto });
    }
    this.tokens.replace(text);
    this.#forgetSpentTokens();
  }

  /** The frames that give the open connection the newest token. */
  sendToken(): ClientFrame[] {
    return [...this.#queued(this.tokens.earlier.at(-1)), this.#renew(this.tokens.newest)];
  }

  /** The frames that open every channel on a new connection, each under the token of its oldest message. */
  openChannels(overlaps: boolean): ClientFrame[] {
    const own = this.tokens.noteSwitch();
    this.#forgetSpentTokens();
    const unopened = new Set(this.channels.all());
    const frames: ClientFrame[] = [];
    const open = (state: ChannelState | undefined): void => {
      if (state && unopened.delete(state))
        frames.push(
          this.channels.update(state, () => state.open(overlaps)),
          ...state.watch(),
        );
    };
    let before: Token | undefined;
    for (const token of this.tokens.all) {
      frames.push(...this.#queued(before));
      if (token.number > own) frames.push(this.#renew(token));
      else if (token.number < own) frames.push({ type: "recall", token: token.text });
      else if (before) frames.push({ type: "recall", token: "" });
      for (const { channel } of token.lastMessages) open(this.channels.get(channel));
      before = token;
    }
    for (const state of unopened) open(state);
    return frames;
  }

  #queued(token: Token | undefined): ClientFrame[] {
    return (token?.lastMessages ?? [])
      .filter(({ channel, upto }) => (this.channels.get(channel)?.lastSent ?? upto) < upto)
      .map((last) => ({ type: "queued", ...last }));
  }

  #renew({ number, text }: Token): ClientFrame {
    this.tokens.noteRenewal(number);
    return { type: "renew", token: text };
  }

  #forgetSpentTokens(): void {
    this.tokens.forgetSpent(({ channel, upto }) => {
      const state = this.channels.get(channel);
      return state !== undefined && (state.binding === undefined || state.ack < upto);
    });
  }
}
