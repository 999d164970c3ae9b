// The reading and writing of bodies, against a package that does both.

import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "@msgpack/msgpack";
import { decodeBody, encodeBody, Some } from "../src/body.js";

test("values of every size come back as they were written", () => {
  const numbers = [4, 7, 8, 15, 16, 31, 32, 52].flatMap((bits) => [2 ** bits, -1 - 2 ** bits]);
  const values: unknown[] = [null, true, false, 0, -1, -32, 1.5, "\ufeffé😀", ...numbers];
  for (const length of [0, 15, 16, 31, 32, 255, 256, 65_536]) {
    const items = Array.from({ length }, (_, index) => index);
    values.push("x".repeat(length), new Uint8Array(length).fill(7), items, { ...items });
  }
  for (const value of [...values, values]) {
    assert.deepEqual(decodeBody(encode(value)), value);
    assert.deepEqual(encodeBody(value), Uint8Array.from(encode(value)));
  }
  assert.equal(decodeBody(encode(1.5, { forceFloat32: true })), 1.5);
});

test("broken bytes are refused", () => {
  for (const hex of [
    "",
    "c1",
    "a261",
    "ddffffffff",
    "df7fffffff",
    "c6ffffffff",
    "0000",
    "d40501",
  ]) {
    assert.throws(() => decodeBody(Buffer.from(hex, "hex")), RangeError, hex);
  }
});

test("integers take their shortest form at each of its ends", () => {
  for (const bits of [5, 7, 8, 15, 16, 31, 32, 53]) {
    for (const value of [2 ** bits - 1, 2 ** bits, -(2 ** bits), 1 - 2 ** bits]) {
      assert.deepEqual(encodeBody(value), Uint8Array.from(encode(value)), String(value));
    }
  }
});

const hex = (value: unknown) => Buffer.from(encodeBody(value)).toString("hex");

test("a map, a set, a typed array and a bigint are written with their contents", () => {
  assert.equal(hex(new Map([[7, "a"]])), "8107a161");
  assert.equal(hex(new Set([1, 2])), "920102");
  assert.deepEqual(decodeBody(encodeBody(Float32Array.of(1.5, -2))), [1.5, -2]);
  assert.deepEqual(decodeBody(encodeBody(Int32Array.of(7, 300))), [7, 300]);
  assert.equal(hex([Buffer.of(1), Uint8Array.of(2).buffer]), "92c40101c40102");
  assert.equal(hex([1n, 2n ** 64n - 1n, -(2n ** 63n)]), "9301cfffffffffffffffffd38000000000000000");
  assert.equal(hex({ a: undefined, b: [undefined] }), "81a16291c0");
});

test("half of a surrogate pair is refused, and -0 keeps its sign", () => {
  for (const cut of ["a\ud83d", "\ude00a", { ["\ud83d"]: 1 }]) {
    assert.throws(() => encodeBody(cut), /half of a surrogate pair/);
  }
  assert.equal(hex(["\ud83d\ude00", -0, 0]), "93a4f09f9880cb800000000000000000");
});

test("an instance is written by its toJSON, or else its fields, or else its iterator", () => {
  class Hidden {
    #x = 1;
    get x() {
      return this.#x;
    }
  }
  class Listed extends Hidden {
    *[Symbol.iterator]() {
      yield this.x;
    }
  }
  class Vector extends Listed {
    y = 2;
  }
  class Shown extends Vector {
    toJSON = () => ({ x: this.x });
  }
  const values = [new Shown(), new Vector(), new Listed(), new (class {})(), Object.create(null)];
  assert.deepEqual(decodeBody(encodeBody(values)), [{ x: 1 }, { y: 2 }, [1], {}, {}]);
  assert.throws(() => encodeBody(new (class extends Hidden {})()), TypeError);
});

test("what would arrive as something else is refused", () => {
  const cycle: unknown[] = [];
  cycle.push(cycle);
  const values = [new Date(), Promise.resolve(), /a/, new Error(), () => 1, Symbol(), 2n ** 64n];
  for (const value of [...values, cycle]) assert.throws(() => encodeBody({ value }), TypeError);
});

test("no integer in a key is rounded", () => {
  const id = 76561198000000001n;
  const keys = [id, id + 1n, -id, [id, "a"], { id }];
  const names = [`${id}`, `${id + 1n}`, `-${id}`, `[${id},"a"]`, `{"id":${id}}`];
  const body = encodeBody(new Map(keys.map((key) => [key, 2n ** 60n])));
  assert.deepEqual(decodeBody(body), Object.fromEntries(names.map((name) => [name, 2n ** 60n])));
});

test("an integer arrives exactly, and goes back as it came", () => {
  const limit = 2n ** 53n;
  for (const id of [76561198000000001n, limit, limit + 1n, -limit, 2n ** 64n - 1n, -(2n ** 63n)]) {
    assert.deepEqual(decodeBody(encodeBody({ id })), { id });
  }
  assert.equal(decodeBody(encodeBody(limit - 1n)), Number.MAX_SAFE_INTEGER);
  assert.equal(decodeBody(encodeBody(1n - limit)), Number.MIN_SAFE_INTEGER);
  const floats = [NaN, Infinity, -Infinity, 2 ** 60];
  assert.deepEqual(decodeBody(encodeBody(floats)), floats);
});

test("a nil inside Rust's Some is not None, and goes back as it came", () => {
  assert.notEqual(decodeBody(Uint8Array.of(0xd4, 127, 1)), null);
  assert.deepEqual(decodeBody(Uint8Array.of(0xd4, 127, 2)), new Some(new Some(null)));
  assert.equal(hex([new Some(null), new Some(new Some(null)), new Some(7)]), "93d47f01d47f0207");
  const keys = encodeBody(new Map([null, new Some(null)].map((key, place) => [key, place])));
  assert.deepEqual(decodeBody(keys), { null: 0, '{"$some":null}': 1 });
});

test("a body has at most 64 levels, of which the last may be empty", () => {
  const within = (levels: number, value: unknown): unknown =>
    levels === 0 ? value : [within(levels - 1, value)];
  encodeBody(within(64, Uint8Array.of(1)));
  for (const empty of [[], {}]) {
    encodeBody(within(63, empty));
    assert.throws(() => encodeBody(within(64, empty)), TypeError);
  }
});
