import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { type Changes, Client } from "decant-client";
import WebSocket from "ws";
import { actors, type Sight } from "./game.mjs";
import { encodeBody } from "./node_modules/decant-client/dist/src/body.js";

const [kind, doors, token, ca] = process.argv.slice(2);
/** Each unit's part of the checksum. */
const parts = new Map<number, number>();

function onView({ units, fallen, news, checksum }: Sight, changes: Changes): void {
  assert.equal(changes.isFirst, parts.size === 0, "a patch didn't fit");
  for (const id of changes.removed(units)) assert.ok(parts.delete(id));
  for (const id of [...changes.added(units), ...changes.updated(units)]) {
    const { x, y, health } = units.get(id)!;
    parts.set(id, id + 8 * (x + y) + health);
  }
  const all = [...parts.values(), ...fallen, ...news.map((line) => line.length)];
  const sum = all.reduce((sum, part) => sum + part);
  assert.equal(sum, checksum);
}

const openSocket = (url: string) => new WebSocket(url, { ca });
const client = await Client.connect({ doors: doors.split(" "), token, openSocket });
const room = await client.join(actors[kind as keyof typeof actors]("1"), { onView });
while (!room.view) await setTimeout(5);
createInterface({ input: process.stdin })
  .on("line", () => console.log(Buffer.from(encodeBody(room.view)).toString("hex")))
  .on("close", () => process.exit());
