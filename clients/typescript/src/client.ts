// A session with a cluster.

import { type Actor, Channel, type Listeners, type Protocol } from "./actor.js";
import { byteLength } from "./binary.js";
import { Driver, type News, type Socket } from "./driver.js";
import { DecantError } from "./error.js";
import type { Failure } from "./frames.js";
import { whenPageEnds } from "./page.js";
import { DEFAULT_TIMING, type Timing } from "./session/api.js";
import { Session } from "./session/session.js";
import { bodiesOf, type Ref, UNTYPED } from "./typed/kind.js";

/** How to reach a cluster. */
export interface Config {
  /** Some `wss://` or `ws://` URLs. The cluster names more once one of them has answered. */
  doors: readonly string[];
  /** The signed token. */
  token: string;
  /**
   * Fetches a new token, whenever the door says that the old one is about to expire. If it throws,
   * it is called again at the door's next reminder. Without it, call `setToken` in time.
   * It is also called if the old one is denied on a later connection, and then has 10 s to save the session.
   * What it brings is dropped if another token was set meanwhile.
   */
  renewToken?(): Promise<string> | string;
  /** Opens a WebSocket. Needed where there is no global one, as in Node 20. */
  openSocket?(url: string): Socket;
  /** How long the first connection may take (15 s). Later ones are tried for ever. */
  connectTimeoutMs?: number;
  timing?: Partial<Timing>;
  /** Hears of each change of `status`. */
  onStatus?(status: Status): void;
}

/** The state of a client's connection, for display. */
export interface Status {
  /** The node that holds the connection, while there is one. */
  readonly node?: string;
  /** Planned changes of connection so far. */
  readonly handovers: number;
  /** Connections made because the last one was lost. */
  readonly resumes: number;
  /** New tokens that a door has accepted on an open connection. */
  readonly renewals: number;
  /** Why the last new token was refused, or couldn't be fetched. */
  readonly renewalFailure?: Failure;
  /** Why the session is over, once it is. */
  readonly ended?: DecantError;
}

/** How long a closing client goes on without progress. The actors forget its session after the same time. */
const LINGER_MS = 120_000;

/** A session with a cluster. Each message runs once and in order, through drains and crashes. */
export class Client {
  #status: Status = { handovers: 0, resumes: 0, renewals: 0 };
  readonly #driver: Driver;
  readonly #channels = new Map<number, Channel<any>>();
  /** The closed channels that `close` reports on, unless another call has. */
  #untold: Channel<any>[] = [];
  #settle = () => {};
  #isClosing = false;
  #lingerTimer: ReturnType<typeof setTimeout> | undefined;
  /** Channels that are only dropped count against the player's limits until they expire. */
  readonly #forgetPage = whenPageEnds(() => {
    this.#driver.leaveAtOnce();
    this.#fail({ code: "left", reason: "the page was closed" });
  });

  /** Connects, and waits until a door has accepted the token. */
  static async connect(config: Config): Promise<Client> {
    if (config.doors.length === 0 || !config.doors.every((door) => /^wss?:\/\//.test(door))) {
      throw new TypeError("`doors` must be one or more wss:// or ws:// URLs");
    }
    if (typeof config.token !== "string") throw new TypeError("a token must be a string");
    if (!config.openSocket && typeof WebSocket === "undefined") {
      throw new TypeError("there is no global WebSocket; pass `openSocket`, as the README shows");
    }
    const client = new Client(config);
    const timer = setTimeout(() => client.#giveUpConnecting(), config.connectTimeoutMs ?? 15_000);
    await new Promise<void>((resolve) => (client.#settle = resolve));
    clearTimeout(timer);
    if (client.#status.ended) throw client.#status.ended;
    return client;
  }

  private constructor(private readonly config: Config) {
    const { doors, token, openSocket = (url) => new WebSocket(url) } = config;
    const name = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const timing = { ...DEFAULT_TIMING, ...config.timing };
    const session = new Session(performance.now(), { name, token, doors, timing });
    session.renews = config.renewToken !== undefined;
    this.#driver = new Driver(session, openSocket, (news) => {
      try {
        this.#handle(news);
      } catch (error) {
        // A listener's error is the application's, and must not leave the driver half done.
        setTimeout(() => {
          throw error;
        });
      }
    });
  }

  get status(): Status {
    return this.#status;
  }

  /**
   * Opens a channel to an actor, and waits until it is admitted. That is `actors.room("7")` with generated
   * types, and `"room/7"` without.
   */
  join<P extends Protocol = Protocol>(
    actor: string | Ref<P>,
    listeners: Listeners<P> = {},
  ): Promise<Actor<P>> {
    return this.#open(actor, false, listeners);
  }

  /** Like `join`, and also gets the actor's broadcasts. */
  subscribe<P extends Protocol = Protocol>(
    actor: string | Ref<P>,
    listeners: Listeners<P>,
  ): Promise<Actor<P>> {
    return this.#open(actor, true, listeners);
  }

  /** Replaces the token, on the open connection and for later ones. */
  setToken(token: string): void {
    if (typeof token !== "string") throw new TypeError("a token must be a string");
    this.#driver.drive((session) => session.setToken(token));
  }

  /**
   * Leaves every channel, waits until all that was sent has run, and disconnects. It gives up
   * after two minutes in which nothing was acknowledged, and what is open ends as `expired`.
   * It rejects as `leave` does, and also for a channel that has ended earlier with a tell that
   * failed or never ran, unless a listener or a call has said so. No channel can be opened
   * once it has begun.
   */
  async close(): Promise<void> {
    this.#isClosing = true;
    this.#linger();
    const channels = [...this.#channels.values(), ...this.#untold.filter((it) => it.owesReport)];
    const leaves = channels.map((channel) => channel.leave());
    await Promise.allSettled(leaves);
    clearTimeout(this.#lingerTimer);
    this.#fail({ code: "left", reason: "the client was closed" });
    await Promise.all(leaves);
  }

  async #open<P extends Protocol>(
    to: string | Ref<P>,
    subscribe: boolean,
    listeners: Listeners<P>,
  ): Promise<Actor<P>> {
    const [actor, bodies] =
      typeof to === "object" ? [`${to.kind.name}/${to.key}`, bodiesOf(to.kind)] : [to, UNTYPED];
    if (listeners.onView && !bodies.view) {
      throw new TypeError("`onView` needs the generated types of a kind that has a view");
    }
    // The door would close the whole connection over a bad name.
    if (
      !/^(\/[^/]+\/[^/]+\/)?[^/]+\/.+$/.test(actor) ||
      /[\p{Cc}\p{Surrogate}\u2028\u2029]/u.test(actor) ||
      byteLength(actor) > 255
    ) {
      throw new TypeError(
        "an actor is named KIND/KEY, such as room/7, in at most 255 bytes and with no control character or half of a surrogate pair",
      );
    }
    if (this.#status.ended) throw this.#status.ended;
    // `close` wouldn't wait for its messages.
    if (this.#isClosing) {
      throw new DecantError("session", { code: "left", reason: "the client is closing" });
    }
    const number = this.#driver.drive((session) => session.join(actor, subscribe));
    const channel = new Channel(this.#driver, number, listeners, bodies);
    this.#channels.set(number, channel);
    await channel.joined();
    return channel;
  }

  /** Begins the time anew after which a closing client gives up. */
  #linger(): void {
    const unconfirmed: Failure = { code: "expired", reason: "no door confirmed the close" };
    clearTimeout(this.#lingerTimer);
    this.#lingerTimer = setTimeout(() => this.#fail(unconfirmed), LINGER_MS);
  }

  #giveUpConnecting(): void {
    const busyMs = this.#driver.drive(
      (session, now) => session.busyUntil && session.busyUntil - now,
    );
    const reason =
      busyMs === undefined
        ? "no door could be reached"
        : `the cluster is too busy for new logins; try again in ${Math.max(1, Math.ceil(busyMs / 1000))} s`;
    this.#fail({ code: "unavailable", reason });
  }

  #fail(why: Failure): void {
    if (!this.#status.ended) this.#driver.drive((session) => session.fail(why));
  }

  #handle(news: News): void {
    switch (news.type) {
      case "connected":
        return this.#update({
          node: news.node,
          handovers: this.#status.handovers + Number(news.cause === "handover"),
          resumes: this.#status.resumes + Number(news.cause === "resume"),
        });
      case "disconnected":
        return this.#update({ node: undefined });
      case "moved":
        return this.#update({ node: news.node });
      case "expiring":
        return void this.#renew();
      case "renewed":
        return this.#update({ renewals: this.#status.renewals + 1, renewalFailure: undefined });
      case "renew_failed":
        return this.#update({ renewalFailure: { code: news.code, reason: news.reason } });
      case "failed": {
        const ended = new DecantError("session", news);
        this.#forgetPage();
        for (const number of this.#channels.keys()) this.#end(number, ended);
        return this.#update({ node: undefined, ended });
      }
      case "closed":
        return this.#end(news.channel, new DecantError("channel", news));
      default:
        if (news.type === "acked" && this.#isClosing) this.#linger();
        this.#channels.get(news.channel)?.handle(news);
    }
  }

  #end(number: number, error: DecantError): void {
    const channel = this.#channels.get(number);
    this.#channels.delete(number);
    channel?.end(error);
    if (channel?.owesReport)
      this.#untold = [...this.#untold.filter((it) => it.owesReport), channel];
  }

  async #renew(): Promise<void> {
    try {
      if (!this.config.renewToken) return;
      const tokenNumber = () => this.#driver.drive((session) => session.tokenNumber);
      const before = tokenNumber();
      const token = await this.config.renewToken();
      if (tokenNumber() <= before) this.setToken(token);
    } catch (error) {
      this.#update({ renewalFailure: { code: "unavailable", reason: String(error) } });
    }
  }

  #update(change: Partial<Status>): void {
    this.#status = { ...this.#status, ...change };
    this.#settle();
    this.config.onStatus?.(this.#status);
  }
}
