// What generated types do with values that don't fit. `crates/schema/tests/clients` has those that do.

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeBody } from "../src/body.js";
import { MapByValue } from "../src/typed/by-value.js";
import { ChangeLog } from "../src/typed/changes.js";
import { decode } from "../src/typed/codec.js";
import { bodiesOf } from "../src/typed/kind.js";
import { Mirror } from "../src/typed/mirror.js";
import { SCALARS } from "../src/typed/scalars.js";

const bodies = bodiesOf({
  name: "room",
  types: [
    {
      struct: [
        ["x", "u8"],
        ["id", "u64"],
      ],
    },
  ],
  messages: [["go", 0, 0, { enum: [["Full"]] }]],
  pushes: [],
  view: { map: [0, "u8"] },
});

test("a value that Rust's type lacks isn't sent, and its field is named", () => {
  for (const x of [256, -1, 0.5, "1", undefined])
    assert.throws(() => bodies.message("go", { x, id: 1n }), /^TypeError: go: x: a u8/);
  for (const id of [1, -1n, 2n ** 64n])
    assert.throws(() => bodies.message("go", { x: 1, id }), /^TypeError: go: id: a bigint/);
});

test("an answer is what its Ok holds, and never a guess", () => {
  const answer = (value: unknown) => bodies.answer("go", encodeBody(value));
  assert.deepEqual(answer({ Ok: { id: 2, newer: [1], x: 1 } }), { x: 1, id: 2n });
  assert.throws(() => answer({ Err: "Full" }), { name: "AnswerError", error: "Full" });
  assert.throws(() => answer({ Err: "Newer" }), /a variant that these types lack/);
  assert.throws(() => answer({ Ok: { x: 1 } }), /the field id is missing/);
  assert.throws(() => answer({ Ok: { x: 300, id: 1 } }), /x: a u8/);
});

test("a mirror finds a key by its contents, and shows nothing after a patch that doesn't fit", () => {
  const mirror = new Mirror<Map<object, number>>(bodies.view!);
  const whole = encodeBody(new Map([[{ x: 1, id: 2 }, 7]]));
  mirror.apply(true, whole);
  assert.equal(mirror.view?.get({ id: 2n, x: 1 }), 7);
  assert.throws(() => mirror.apply(false, encodeBody([[2, new Map([[{ x: 9, id: 2 }, null]])]])));
  assert.equal(mirror.view, undefined);
  assert.throws(() => mirror.apply(false, encodeBody([])));
  assert.ok(mirror.apply(true, whole).isFirst);
});

test("a mirror copies its bytes only if their length changes", () => {
  const mirror = new Mirror<Uint8Array>(SCALARS.bytes);
  mirror.apply(true, encodeBody(Uint8Array.of(1, 2, 3)));
  const first = mirror.view!;
  assert.ok(mirror.apply(false, encodeBody([[5, 1, 1, Uint8Array.of(7)]])).has(first));
  assert.deepEqual(first, Uint8Array.of(1, 7, 3));
  assert.ok(mirror.apply(false, encodeBody([[5, 0, 2, Uint8Array.of(8)]])).has(mirror.view!));
  assert.deepEqual(mirror.view, Uint8Array.of(8, 3));
});

test("a later release's None is no struct", () => {
  assert.deepEqual(decode(SCALARS.empty, encodeBody({ newer: 1 })), {});
  assert.throws(() => decode(SCALARS.empty, encodeBody(null)), RangeError);
});

test("a key that each column of a table reads anew is named once", () => {
  const [changes, map] = [new ChangeLog(), new MapByValue<object, number>()];
  for (const id of [1, 2, 1, 2]) changes.note(map, { id }, "updated");
  assert.deepEqual(changes.updated(map), [{ id: 1 }, { id: 2 }]);
});
