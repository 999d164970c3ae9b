// The cases in clients/conformance, which the Rust client runs too.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { decode, encode } from "@msgpack/msgpack";
import { concat, decodeFrames, encodeFrame, encodeMessages } from "../src/binary.js";
import { DEFAULT_TIMING } from "../src/session/api.js";
import { Session } from "../src/session/session.js";

type Line = Record<string, any>;

const folder = new URL("../../../conformance/", import.meta.url);
const read = (name: string) => readFileSync(new URL(name, folder), "utf8");
const bytes = (hex: string) => Uint8Array.from(Buffer.from(hex.replaceAll(" ", ""), "hex"));
const frames = JSON.parse(read("frames.json"));

function packed(frame: Line): any {
  if (frame.type === "piece") return { ...frame, bytes: Uint8Array.from(frame.bytes) };
  return "body" in frame ? { ...frame, body: encode(frame.body) } : frame;
}

function unpacked(frame: Line): Line {
  if (frame.type === "piece") return { ...frame, bytes: [...frame.bytes] };
  return "body" in frame ? { ...frame, body: decode(frame.body) } : frame;
}

test("a client's frames are written as in frames.json", () => {
  for (const { hex, frame } of frames.client)
    assert.deepEqual(encodeFrame(packed(frame)), bytes(hex));
});

test("the protocol's example applies the patches of patches.json", () => {
  const [example] = read("../../docs/client-protocol.md").match(/^function apply\(.*?^}/ms)!;
  const apply = new Function(`return ${example}`)();
  for (const { name, before, patch, after } of JSON.parse(read("patches.json")))
    assert.deepEqual(apply(before.json, patch.json), after.json, name);
});

test("a door's frames are read as in frames.json, many from one message", () => {
  const message = bytes(frames.door.map(({ hex }: Line) => hex).join(""));
  assert.deepEqual(
    decodeFrames(message).map(unpacked),
    frames.door.map(({ frame }: Line) => frame),
  );
});

test("every message is small, and pieces make their frame", () => {
  const body = Uint8Array.from({ length: 10_000 }, (_, index) => index);
  const large = { type: "tell", channel: 0, received: 0, name: "m", body } as const;
  const ping = { type: "ping" } as const;
  const messages = encodeMessages([ping, large, ping, ping]);
  assert.deepEqual(
    messages.map((it) => it.length),
    [1, 4000, 4000, 2022],
  );
  const pieces = messages.slice(1, 4);
  assert.deepEqual(
    pieces.flatMap((it) => [...it.subarray(0, 2)]),
    [15, 0, 15, 0, 15, 1],
  );
  assert.deepEqual(concat(pieces.map((it) => it.subarray(4))).subarray(0, -2), encodeFrame(large));
});

test("malformed frames are refused", () => {
  for (const { hex, why } of frames.malformed_door)
    assert.throws(() => decodeFrames(bytes(hex)), Error, why);
});

function parse(text: string): Line[] {
  const [type, ...words] = text.split(" ");
  const fields = words.map((word) => word.split("=") as [string, string]);
  const value = (text: string) => (/^([\d[{"]|true$|false$)/.test(text) ? JSON.parse(text) : text);
  const { times = 1, ...first } = Object.fromEntries(fields.map(([k, v]) => [k, value(v)]));
  const seq = (step: number) => ("seq" in first ? { seq: first.seq + step } : {});
  return Array.from({ length: times }, (_, step) => ({ type, ...first, ...seq(step) }));
}

class Player {
  now = 0;
  readonly session = new Session(0, {
    name: "s",
    token: "t",
    doors: ["a"],
    timing: DEFAULT_TIMING,
  });
  readonly outputs: Line[] = [];

  play(script: string): void {
    this.collect();
    for (const line of script.split("\n")) {
      if (line.startsWith("> ")) {
        assert.deepEqual(this.outputs, [], `unexpected before "${line}"`);
        for (const input of parse(line.slice(2))) {
          this.apply(input);
          this.collect();
        }
      }
      for (const expected of line.startsWith("< ") ? parse(line.slice(2)) : []) {
        const output = this.outputs.shift();
        assert.deepEqual(output, { ...output, ...expected });
      }
    }
    assert.deepEqual(this.outputs, [], "unexpected at the end");
  }

  apply(input: Line): unknown {
    const { session } = this;
    switch (input.type) {
      case "join":
        return session.join(input.actor, input.subscribe);
      case "tell":
      case "ask": {
        const message = { name: "m", body: new Uint8Array(input.bytes ?? 1) };
        const seq = session.send(input.channel, input.type, message);
        return typeof seq === "number" || this.outputs.push({ type: "refused" });
      }
      case "watch":
      case "misfit":
        return session.watch(input.channel);
      case "leave":
        return session.leave(input.channel);
      case "token":
        return session.setToken(input.token ?? "x".repeat(input.bytes));
      case "renews":
        return void (session.renews = true);
      case "opened":
        return session.handleOpened(this.now, input.link);
      case "broken":
        return session.handleBroken(this.now, input.link);
      case "wait":
        return this.waitUntil(this.now + input.ms);
      case "sleep":
        return session.handleSleep();
      case "stall":
        return session.handleTimeout((this.now += input.ms));
      default:
        return session.handleFrame(this.now, input.link, packed(input));
    }
  }

  waitUntil(later: number): void {
    while (this.session.deadline <= later) {
      this.now = Math.max(this.now, this.session.deadline);
      this.session.handleTimeout(this.now);
      this.collect();
    }
    this.now = later;
  }

  collect(): void {
    for (const event of this.session.events.drain()) {
      const delivery = event.type === "delivered" ? event.delivery : undefined;
      this.outputs.push({ ...event, ...(delivery && { seq: delivery.seq, kind: delivery.type }) });
    }
    for (const [link, frame] of this.session.takeFrames(this.now))
      this.outputs.push({ ...(frame.type === "join" && { repeat: false }), ...frame, link });
  }
}

const scripts = readdirSync(folder).filter((name) => name.endsWith(".script"));
assert.notEqual(scripts.length, 0);
for (const script of scripts) {
  const [start, ...cases] = read(script).split("\ncase ");
  for (const story of cases)
    test(story.split("\n")[0], () => new Player().play(`${start}\n${story}`));
}
