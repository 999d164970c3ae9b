// The reading of bodies, against the package that writes them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "@msgpack/msgpack";
import { decodeBody } from "../src/body.js";

test("values of every size come back as they were written", () => {
  const numbers = [4, 7, 8, 15, 16, 31, 32, 52].flatMap((bits) => [2 ** bits, -1 - 2 ** bits]);
  const values: unknown[] = [null, true, false, 0, -1, -32, 1.5, "\ufeffé😀", ...numbers];
  for (const length of [0, 15, 16, 31, 32, 255, 256, 65_536]) {
    const items = Array.from({ length }, (_, index) => index);
    values.push("x".repeat(length), new Uint8Array(length).fill(7), items, { ...items });
  }
  for (const value of [...values, values]) assert.deepEqual(decodeBody(encode(value)), value);
  assert.equal(decodeBody(encode(1.5, { forceFloat32: true })), 1.5);
  assert.deepEqual(decodeBody(Uint8Array.of(0xd4, 5, 1)), Uint8Array.of(1));
});

test("broken bytes are refused", () => {
  for (const hex of ["", "c1", "a261", "ddffffffff", "df7fffffff", "c6ffffffff", "0000"]) {
    assert.throws(() => decodeBody(Buffer.from(hex, "hex")), RangeError, hex);
  }
});
