import assert from "node:assert/strict";
import test from "node:test";
import { errors, felt } from "./figures.js";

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
  const window = felt([{ probe: true, messages, connections: [0] }], { from: 100, to: 200 });
  assert.deepEqual([window.messages, window.main_ms, window.reconnects], [2, 50, 0]);
});
