// What the calls promise, on a healthy cluster. That the process ends shows that `close` cleans up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AnswerError, Client, type DecantError } from "../../src/index.js";
import { config, type Lobby, settings } from "./harness.js";

test("a token is renewed before it expires, and a bad one ends nothing", async () => {
  let changed = () => {};
  const client = await Client.connect({
    ...config,
    token: settings.briefToken,
    renewToken: () => config.token,
    onStatus: () => changed(),
  });
  while (client.status.renewals === 0) await new Promise<void>((go) => (changed = go));
  client.setToken("bad");
  // Only the second token covers rooms.
  await client.join("room/renewed");
  assert.equal(client.status.renewalFailure?.code, "denied");
  assert.equal(client.status.resumes, 0);
  await client.close();
});

test("connecting says why it failed", async () => {
  await assert.rejects(Client.connect({ ...config, token: "bad" }), {
    scope: "session",
    code: "denied",
  });
  const nowhere = { ...config, doors: ["ws://127.0.0.1:1"], connectTimeoutMs: 200 };
  await assert.rejects(Client.connect(nowhere), { code: "unavailable" });
});

test("a failure costs only its own message or channel", async () => {
  const client = await Client.connect(config);
  await assert.rejects(client.join("player/other"), { scope: "channel", code: "denied" });
  await assert.rejects(client.join("lobby"), TypeError);
  await assert.rejects(client.join("/coach/other/room"), TypeError);
  await assert.rejects(client.join("/coach/other/room/7"), { scope: "channel", code: "denied" });

  const failed: [number, DecantError["code"]][] = [];
  const lobby = await client.join("lobby/failures", {
    onFailed: (seq, { code }) => failed.push([seq, code]),
  });
  await assert.rejects(lobby.ask("shout", {}), { scope: "message", code: "unknown" });
  assert.throws(() => lobby.tell("say", { text: "x".repeat(1 << 20) }), { code: "too_large" });
  assert.equal(lobby.tell("say", { text: 7 }), 2);
  const answer = lobby.ask("say", { text: "still here" });
  await lobby.leave();
  assert.ok(await answer);
  assert.deepEqual(failed, [[2, "malformed"]]);
  assert.throws(() => lobby.tell("say", { text: "late" }), { code: "left" });
  await client.close();
  await assert.rejects(client.join("lobby/late"), { scope: "session" });
});

test("an answer of Err rejects its ask", async () => {
  const client = await Client.connect(config);
  const shop = await client.join("shop/typescript");
  const answers = await Promise.allSettled([shop.ask("buy", 3), shop.ask("buy", 1000)]);
  await client.close();
  assert.deepEqual(answers, [
    { status: "fulfilled", value: { Ok: 3 } },
    { status: "rejected", reason: new AnswerError("too dear") },
  ]);
});

test("a close tells an ask that has run from one that has not", async () => {
  const client = await Client.connect(config);
  const shop = await client.join("shop/typescript-offended");
  await Promise.all([
    assert.rejects(shop.ask("offend", {}), { scope: "message", code: "ended" }),
    assert.rejects(shop.ask("buy", 1), { scope: "channel", code: "ended" }),
  ]);
  await client.close();
});

test("closing rejects if a message never ran", async () => {
  const client = await Client.connect(config);
  const shop = await client.join("shop/typescript-closing");
  shop.tell("shut", {});
  shop.tell("buy", 1);
  await assert.rejects(client.close(), { scope: "channel", code: "ended" });
});

test("closing rejects for a channel that has ended before, unless a call has said so", async () => {
  for (const flushes of [false, true]) {
    const client = await Client.connect(config);
    const shop = await client.join(`shop/typescript-ended-${flushes}`);
    shop.tell("shut", {});
    shop.tell("buy", 1);
    await shop.closed;
    const ended = { scope: "channel", code: "ended" };
    await assert.rejects(flushes ? shop.flush() : client.close(), ended);
    await client.close();
  }
});

test("closing rejects if a tell has failed and nobody listens for that", async () => {
  const client = await Client.connect(config);
  (await client.join("shop/typescript-failing")).tell("haggle", {});
  await assert.rejects(client.close(), { scope: "message", code: "unknown" });
});

test("a sender that awaits ready() is held back, and closing sends the rest", async () => {
  const [speaker, listener] = await Promise.all([Client.connect(config), Client.connect(config)]);
  const heard: string[] = [];
  const listening = await listener.subscribe<Lobby>("lobby/flood", {
    onPush: (push) => push.name === "said" && heard.push(push.body.text),
  });
  const lobby = await speaker.join<Lobby>("lobby/flood");
  const lines = Array.from({ length: 5000 }, (_, number) => String(number));
  // No IO happens between awaits that don't wait, so this runs only once `ready` has held us back.
  let [said, saidUntilHeld] = [0, 0];
  setImmediate(() => (saidUntilHeld = said));
  for (const text of lines) {
    await lobby.ready();
    said = lobby.tell("say", { text });
  }
  assert.ok(saidUntilHeld >= 1024 && saidUntilHeld < lines.length);
  await speaker.close();
  await listening.ask("say", { text: "end" });
  assert.deepEqual(heard.slice(0, lines.length), lines);
  await listener.close();
});

test("frames are split over WebSocket messages that the door accepts", async () => {
  const client = await Client.connect(config);
  const lobbies = await Promise.all(["a", "b"].map((key) => client.join<Lobby>(`lobby/${key}`)));
  await Promise.all(lobbies.map((lobby) => lobby.ask("say", { text: "x".repeat(700_000) })));
  await client.close();
});

test("a quiet client answers pings, and is never away", async () => {
  const client = await Client.connect(config);
  const heard: string[] = [];
  await new Promise((resolve) => {
    void client.subscribe("room/quiet", {
      onPush({ name }) {
        heard.push(name);
        if (heard.filter((it) => it === "tick").length === 7) resolve(undefined);
      },
    });
  });
  // The room sends a player's piece when it arrives, and again whenever it is away or back.
  assert.equal(heard.filter((it) => it === "stepped").length, 1);
  await client.close();
});

// Never called: it only has to compile.
export async function theTypesCatchMistakes(client: Client): Promise<string> {
  const lobby = await client.join<Lobby>("lobby/main");
  // @ts-expect-error There is no such message.
  lobby.tell("shout", { text: "hi" });
  // @ts-expect-error The body is wrong.
  lobby.tell("say", { text: 7 });
  return (await lobby.ask("say", { text: "hi" })).node;
}

test("messages of every size arrive in order, far beyond the window", async () => {
  const client = await Client.connect(config);
  const heard: string[] = [];
  const lobby = await client.subscribe<Lobby>("lobby/sizes", {
    onPush: (push) => push.name === "said" && heard.push(push.body.text.trim()),
  });
  const sizes = [
    1,
    3980,
    3990,
    4000,
    16_000,
    17_000,
    1_000_000,
    1,
    ...Array<number>(300).fill(200),
  ];
  await Promise.all(
    sizes.map((size, index) => lobby.ask("say", { text: `${index}`.padEnd(size) })),
  );
  await client.close();
  assert.deepEqual(heard, Object.keys(sizes));
});
