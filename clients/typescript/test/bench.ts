// Times the decoding of bodies beside `@msgpack/msgpack`. Run it with `npm run bench`.

import assert from "node:assert/strict";
import { Decoder, encode } from "@msgpack/msgpack";
import { decodeBody } from "../src/body.js";
import { bodiesOf, type Format } from "../src/typed/kind.js";

const ROUNDS = 15;
const ROUND_MS = 20;

const many = <T>(length: number, make: (at: number) => T) =>
  Array.from({ length }, (_, at) => make(at));
const struct = (fields: Record<string, Format>): Format => ({ struct: Object.entries(fields) });
const unit = (id: number) => ({
  id,
  x: id + 0.5,
  y: 0.25 - id,
  health: id % 200,
  away: id % 9 === 0,
});
const UNIT = struct({ id: "u32", x: "f32", y: "f32", health: "u8", away: "bool" });
const LINE = struct({ from: "string", text: "string" });
const TEXTS = [
  "gg",
  "on my way",
  "Grüße aus Köln 😀",
  "does anybody have a spare key for the northern gate?",
];
const line = (at: number) => ({ from: `player${at}`, text: TEXTS[at % TEXTS.length] });

const cases: [string, unknown, Format][] = [
  ["one unit", unit(300), UNIT],
  ["one chat line", line(1), LINE],
  ["100 units", many(100, unit), { list: UNIT }],
  ["20,000 units", many(20_000, unit), { list: UNIT }],
  ["1,000 chat lines", many(1000, line), { list: LINE }],
  ["10,000 numbers", many(10_000, (at) => (at * 7919) % 70_000), { list: "u32" }],
  [
    "5,000 scores by name",
    Object.fromEntries(many(5000, (at) => [`player${at}`, at])),
    { map: ["string", "u32"] },
  ],
];

const typed = bodiesOf({
  name: "bench",
  types: [],
  messages: [],
  pushes: cases.map(([name, , format]) => [name, format]),
});
// The package is at its quickest with a decoder that is used again.
const theirs = new Decoder();

function microseconds(decode: () => unknown, batch: number): number {
  const start = performance.now();
  let calls = 0;
  for (; performance.now() - start < ROUND_MS; calls += batch)
    for (let n = batch; n--;) assert.ok(decode());
  return (1000 * (performance.now() - start)) / calls;
}

const runs = cases.map(([name, value]) => {
  const body = encode(value, { forceFloat32: true });
  assert.deepEqual(decodeBody(body), value);
  const decoders = [
    () => theirs.decode(body),
    () => decodeBody(body),
    () => typed.push(name, body),
  ];
  return { name, bytes: body.length, decoders, best: decoders.map(() => Infinity) };
});
// All bodies take turns, so that no decoder is compiled for one alone. The first two rounds only warm up.
for (let round = -2; round < ROUNDS; round++) {
  for (const { bytes, decoders, best } of runs) {
    const times = decoders.map((decode) => microseconds(decode, Math.ceil(10_000 / bytes)));
    if (round >= 0) times.forEach((time, at) => (best[at] = Math.min(best[at]!, time)));
  }
}
console.log("| body | bytes | @msgpack/msgpack, µs | without types | with generated types |");
for (const { name, bytes, best } of runs) {
  console.log(
    `| ${[name, bytes, ...best.map((time) => Number(time.toPrecision(3)))].join(" | ")} |`,
  );
}
