// The client against a door that the test plays.

import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "@msgpack/msgpack";
import { Client, type Config, type Listeners, type Protocol } from "../src/index.js";

const nextTask = () => new Promise((resolve) => setImmediate(resolve));
const sized = (bytes: Uint8Array) => [bytes.length, ...bytes];
const bytes = (hex: string) => Uint8Array.from(Buffer.from(hex.replaceAll(" ", ""), "hex"));
const answer = (seq: number, to: number, body: Uint8Array) => [
  0x84,
  1,
  seq,
  to,
  to,
  ...sized(body),
];
const push = (seq: number, body: Uint8Array) => [0x86, 1, seq, 0, 1, 0x6d, ...sized(body)];

/** A client with one channel. `say` hands it frames as Node does those of one read: in one task. */
async function start(listeners: Listeners<Protocol>, config: Partial<Config> = {}) {
  const events = new Map<string, (event: any) => void>();
  const say = (...frames: number[][]) =>
    frames.forEach((frame) => events.get("message")?.({ data: Uint8Array.from(frame).buffer }));
  const sent: Uint8Array[] = [];
  const connecting = Client.connect({
    ...config,
    doors: ["ws://door"],
    token: "t",
    openSocket: () => ({
      binaryType: "",
      send: (message) => void sent.push(message),
      close() {},
      addEventListener: (type: string, listener: any) => void events.set(type, listener),
    }),
  });
  await nextTask();
  events.get("open")?.({});
  say([0x81, 1, 0x6e, 0, 0x80, 0x80, 2]);
  const client = await connecting;
  const joining = client.subscribe("room/1", listeners);
  say([0x82, 1, 77]);
  // An `error` with `denied` ends the session, and so its timers.
  return { client, room: await joining, say, sent, [Symbol.dispose]: () => say([0x8b, 3, 0]) };
}

test("an answer reaches its caller before the pushes and the rewinds that follow it", async () => {
  const heard: unknown[] = [];
  using door = await start({
    onPush: ({ body }) => heard.push(body),
    onRewound: () => heard.push("rewound"),
  });
  const askInDepth = async (depth: number): Promise<unknown> =>
    depth === 0 ? door.room.ask("m", {}) : askInDepth(depth - 1);
  for (const depth of [20, 0]) void askInDepth(depth).then((body) => heard.push(body));
  await nextTask();
  door.say(push(1, encode(1)), answer(2, 1, encode(2)));
  await Promise.resolve();
  door.say(push(3, encode(3)), answer(4, 2, encode(4)), [0x95, 1, 5, 2, 2]);
  while (heard.length < 5) await nextTask();
  assert.deepEqual(heard, [1, 2, 3, 4, "rewound"]);
});

test("a traceparent goes just before its message, and a bad one sends nothing", async () => {
  using door = await start({});
  const traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
  await nextTask();
  door.sent.length = 0;
  assert.throws(() => door.room.tell("m", 1, { traceparent: traceparent + "0" }), TypeError);
  door.room.tell("m", 1);
  door.room.tell("m", 2, { traceparent });
  await nextTask();
  const tell = (seq: number) => [0x04, 1, seq, 0, 1, 0x6d, 1, seq];
  const trace = [0x20, 1, ...sized(Buffer.from(traceparent))];
  assert.deepEqual([...Buffer.concat(door.sent)], [...tell(1), ...trace, ...tell(2)]);
});

test("a map may have any key", async () => {
  const heard: unknown[] = [];
  using door = await start({ onPush: ({ body }) => heard.push(body) });
  // The keys are "__proto__", 7, true, nil and [1, "a"].
  const map = bytes("85 a9 5f5f70726f746f5f5f 81 a1 78 01 07 02 c3 03 c0 04 92 01 a1 61 05");
  const expected = JSON.parse('{"__proto__":{"x":1},"7":2,"true":3,"null":4,"[1,\\"a\\"]":5}');
  const asked = door.room.ask("m", {});
  door.say(push(1, map), answer(2, 1, map));
  assert.deepEqual([await asked, ...heard], [expected, expected]);
});

test("a login service that gives no token costs only that renewal", async () => {
  using door = await start({}, { renewToken: () => undefined as any });
  door.say([0x8e, 60]);
  await nextTask();
  assert.match(door.client.status.renewalFailure?.reason ?? "", /a token must be a string/);
});

test("keys that differ are not merged", async () => {
  using door = await start({});
  const asked = door.room.ask("m", {});
  // The keys are "null", nil, "null#0" and "red".
  door.say(answer(1, 1, bytes("84 a4 6e756c6c 00 c0 01 a6 6e756c6c2330 02 a3 726564 03")));
  assert.deepEqual(await asked, { "null#0#0": 0, null: 1, "null#0": 2, red: 3 });
});

test("a send just before the game hears of a close gets the reason of that", async () => {
  const ends = [
    { frame: [0x87, 1, 1, 7, 0], error: { scope: "channel", code: "ended" } },
    { frame: [0x8b, 3, 0], error: { scope: "session", code: "denied" } },
  ];
  for (const { frame, error } of ends) {
    using door = await start({});
    const asked = door.room.ask("m", {});
    door.say(answer(1, 1, encode(1)), frame);
    assert.throws(() => door.room.tell("m", {}), error);
    await asked;
    await assert.rejects(door.room.ask("m", {}), error);
  }
});

test("no channel is opened that a close under way would not wait for", async () => {
  using door = await start({});
  const closing = door.client.close();
  const joining = door.client.join("room/2");
  door.say([0x82, 2, 78]);
  await assert.rejects(joining, { scope: "session", code: "left" });
  door.say([0x87, 1, 0, 6, 0]);
  await closing;
});

test("a new token does not overtake the messages before it", async () => {
  using door = await start({});
  door.sent.length = 0;
  door.room.tell("m", 7);
  door.client.setToken("u");
  door.room.tell("m", 8);
  await nextTask();
  assert.deepEqual(door.sent, [
    bytes("10 01 01  09 01 75  04 01 01 00 01 6d 01 07  04 01 02 00 01 6d 01 08"),
  ]);
});

test("no timer is set from another, which a background tab would run once a minute", async (t) => {
  const real = setTimeout;
  const setFromTimer: boolean[] = [];
  let isInTimer = false;
  t.mock.method(globalThis, "setTimeout", (call: () => void, ms: number) => {
    setFromTimer.push(isInTimer);
    return real(() => {
      isInTimer = true;
      setImmediate(() => (isInTimer = false));
      call();
    }, ms);
  });
  using door = await start({}, { timing: { idleMs: 1 } });
  while (!door.sent.some(([tag]) => tag === 0x18)) await nextTask();
  assert.deepEqual(new Set(setFromTimer), new Set([false]));
});

test("a page that ends leaves its channels, behind the game's last messages", async (t) => {
  const page = Object.assign(new EventTarget(), { onpagehide: null });
  Object.assign(globalThis, { window: page });
  t.after(() => Reflect.deleteProperty(globalThis, "window"));
  const hide = (persisted: boolean) =>
    page.dispatchEvent(Object.assign(new Event("pagehide"), { persisted }));
  using door = await start({});
  door.sent.length = 0;
  hide(true);
  page.addEventListener("pagehide", () => door.room.tell("m", 7));
  page.dispatchEvent(new Event("beforeunload"));
  hide(false);
  assert.deepEqual(door.sent, [bytes("04 01 01 00 01 6d 01 07"), bytes("07 01")]);
  assert.equal((await door.room.closed).code, "left");
});

test("a late fetch replaces no newer token", async () => {
  let bring: (token: string) => void = () => {};
  using door = await start({}, { renewToken: () => new Promise((resolve) => (bring = resolve)) });
  door.say([0x8e, 60]);
  await nextTask();
  door.client.setToken("wider");
  await nextTask();
  door.sent.length = 0;
  bring("older");
  await nextTask();
  assert.deepEqual(door.sent, []);
});

test("a close waits for as long as its messages are acknowledged", async ({ mock }) => {
  mock.timers.enable({ apis: ["setTimeout"] });
  using door = await start({});
  for (const body of [1, 2]) door.room.tell("m", body);
  const closing = door.client.close();
  for (const ack of [1, 2]) {
    await nextTask();
    mock.timers.tick(100_000);
    door.say([0x83, 1, ack]);
  }
  door.say([0x87, 1, 2, 6, 0]);
  await closing;
});
