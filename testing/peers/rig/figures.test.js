import assert from "node:assert/strict";
import test from "node:test";
import { errors, felt, sample } from "./figures.js";

const errorsIn = (...counts) => errors([{ messages: counts.map((count) => ({ count })) }]);
const none = { lost: 0, repeated: 0, reordered: 0, unanswered: 0 };

test("each planted error is found", () => {
  assert.deepEqual(errorsIn(1, 2, 3, 4), none);
  assert.deepEqual(errorsIn(1, 2, 1, 2), { ...none, lost: 2 });
  assert.deepEqual(errorsIn(1, 3, 4, 5), { ...none, repeated: 1 });
  assert.deepEqual(errorsIn(1, 3, 2, 4), { ...none, reordered: 2 });
  assert.deepEqual(errorsIn(1, 1, 3, 4), { ...none, lost: 1, repeated: 1 });
  assert.deepEqual(errorsIn(1, undefined, 3, NaN), { ...none, unanswered: 2 });
});

test("a delay that only reaches into a window counts in full", () => {
  const messages = [
    { due: 0, sent: 0, answered: 99 },
    { due: 90, sent: 90, answered: 110 },
    { due: 199, sent: 230, answered: 249 },
  ];
  const window = felt([sample([{ role: "probe", messages, connections: [0] }], { from: 100, to: 200 })]);
  assert.deepEqual([window.p50_ms, window.main_ms, window.reconnects, window.lag_ms], [20, 50, 0, 31]);
});

test("the generators' samples add up, and only answers count toward a rate", () => {
  const of = (role, answered) => {
    const player = { role, messages: [{ due: 10, sent: 10, answered }], connections: [5] };
    return sample([player], { from: 0, to: 500 });
  };
  const all = felt([of("probe", 30), of("other", 90), of("other", undefined)]);
  assert.deepEqual([all.answers_per_s, all.main_ms, all.worst_ms, all.reconnects], [4, 20, Infinity, 3]);
});
