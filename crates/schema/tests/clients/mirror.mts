import { readFileSync } from "node:fs";
import type { Client } from "decant-client";
import { actors, type All } from "./game.mjs";
import { encode } from "./node_modules/decant-client/dist/src/typed/codec.js";
import { bodiesOf } from "./node_modules/decant-client/dist/src/typed/kind.js";
import { Mirror } from "./node_modules/decant-client/dist/src/typed/mirror.js";

export async function onlyCompiled(client: Client): Promise<bigint> {
  const room = await client.subscribe(actors.room("7"), {
    // @ts-expect-error The push has no such field.
    onPush: (push) => push.name === "paid" && push.body.gems,
    // @ts-expect-error The keys are numbers.
    onView: (view, changes) => changes.added(view.rows).map((key) => key.length),
  });
  // @ts-expect-error There is no such field.
  room.tell("pay", { coins: 1n, gems: 1n });
  // @ts-expect-error A field is missing.
  room.tell("pay", {});
  // @ts-expect-error A number may have been rounded.
  room.tell("pay", { coins: 1 });
  // @ts-expect-error There is no such message.
  room.tell("steal", { coins: 1n });
  return room.ask("pay", { coins: 1n });
}

const codec = bodiesOf(actors.__proto__("7").kind).view!;
const mirror = new Mirror<All>(codec);
const sorted = (keys: number[]) => keys.sort((a, b) => a - b).join();
function follow(frame: string) {
  const [sort, hex] = frame.split(":");
  try {
    return mirror.apply(sort === "whole", Buffer.from(hex, "hex"));
  } catch (error) {
    if (!(error instanceof RangeError)) throw error;
  }
}
for (const line of readFileSync(0, "utf8").trim().split("\n")) {
  const [sent, whole] = line.split(" ");
  const changes = follow(sent) ?? (whole && follow(whole));
  if (!changes) {
    console.log("stale");
    continue;
  }
  const { rows, zoo } = mirror.view!;
  console.log(
    (changes.isFirst ? "first " : "") + Buffer.from(encode(codec, mirror.view)).toString("hex"),
    `+${sorted(changes.added(rows))} -${sorted(changes.removed(rows))}`,
    `~${sorted(changes.updated(rows))} ${changes.has(zoo)}`,
  );
}
