// Plays the scenes of testing/e2e/benches/views.rs on Colyseus's schema: `npm ci && node views.js`.
//
// It makes the calls that a Colyseus room makes for a patch, and sends nothing. The clients of a group share one
// StateView. The schema notes changes as they are made, so the time is that of a tick and its encoding, less that
// of the same tick on plain objects.

import assert from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";
import { Decoder, Encoder, StateView, schema, t } from "@colyseus/schema";

const [MOVING, WIDTH, TICK_MS, TICKS] = [100, 1024, 50, 100];
/** So many ticks go unmeasured, to let the compiler finish. */
const WARM_UP = 3000;

Encoder.BUFFER_SIZE = 4 << 20;
const Unit = schema({ x: t.float32(), y: t.float32(), health: t.uint8(), team: t.uint8() }, "Unit");
const Clear = schema({ tick: t.uint32(), units: t.map(Unit) }, "Clear");
const Foggy = schema({ tick: t.uint32(), units: t.map(Unit).view() }, "Foggy");

const recruit = (id) => ({
  x: ((id * 37) % WIDTH) + 0.125,
  y: ((id * 101) % WIDTH) + 0.125,
  health: 100,
  team: id % 2,
});
const isSpotted = (unit) => unit.x < WIDTH / 2;

function move(units, tick, onCrossing) {
  const stride = units.length / MOVING;
  for (let id = tick % stride; id < units.length; id += stride) {
    const unit = units[id];
    const wasSpotted = isSpotted(unit);
    unit.x = (unit.x + 1.25) % WIDTH;
    unit.y = (unit.y + 0.75) % WIDTH;
    if (isSpotted(unit) !== wasSpotted) onCrossing(unit);
  }
}

/** The median microseconds of a step in a loop, and then at the pace of a game. */
async function time(step, afterwards) {
  const times = [];
  for (let tick = 1; tick <= WARM_UP + TICKS; tick++) {
    if (tick > WARM_UP) await sleep(TICK_MS);
    const began = performance.now();
    const result = step(tick);
    times.push(1000 * (performance.now() - began));
    afterwards(result, tick > WARM_UP);
  }
  return [times.slice(-2 * TICKS, -TICKS), times.slice(-TICKS)].map((part) => part.sort((a, b) => a - b)[TICKS / 2]);
}

async function play(count, groups) {
  const State = groups === 1 ? Clear : Foggy;
  const [state, mirror] = [new State(), new State()];
  const [encoder, decoder] = [new Encoder(state), new Decoder(mirror)];
  const plain = Array.from({ length: count }, (_, id) => recruit(id));
  const units = plain.map((fields) => new Unit(fields));
  units.forEach((unit, id) => state.units.set(String(id), unit));
  const views = Array.from({ length: groups === 1 ? 0 : groups }, () => new StateView());
  const sees = (group, unit) => groups === 1 || unit.team === group % 2 || isSpotted(unit);
  views.forEach((view, group) => units.filter((unit) => sees(group, unit)).forEach((unit) => view.add(unit)));

  const showOrHide = (unit) => {
    for (let group = 1 - unit.team; group < views.length; group += 2) {
      views[group][isSpotted(unit) ? "add" : "remove"](unit);
    }
  };
  const tickAndEncode = (tick) => {
    state.tick = tick;
    move(units, tick, showOrHide);
    const cursor = { offset: 0 };
    const shared = encoder.encode(cursor);
    const sharedOffset = cursor.offset;
    const patches = views.map((view) => encoder.encodeView(view, sharedOffset, cursor));
    encoder.discardChanges();
    return patches[0] ?? shared;
  };
  let bytes = 0;
  const micros = await time(tickAndEncode, (patch, counts) => {
    decoder.decode(patch);
    if (counts) bytes += patch.length / TICKS;
  });
  const nothing = () => {};
  const plainMicros = await time((tick) => move(plain, tick, nothing), nothing);

  const seen = plain.map((unit, id) => [id, unit]).filter(([, unit]) => sees(0, unit));
  assert.deepStrictEqual(mirror.units.toJSON(), Object.fromEntries(seen));
  const forAMove = bytes / ((MOVING * seen.length) / count);
  const [hot, paced] = micros.map((all, at) => all - plainMicros[at]);
  const figures = [count, groups, hot.toFixed(1), paced.toFixed(0), forAMove.toFixed(1)];
  console.log(`| ${figures.join(" | ")} |`);
}

console.log("| units | groups | µs in a loop | µs at 20 Hz | bytes a move |");
await play(300, 2);
await play(300, 1);
await play(300, 100);
await play(10_000, 1);
await play(10_000, 2);
