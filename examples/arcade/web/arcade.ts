// Written by the game's `--write-types`. Don't edit it.

import type * as decant from "decant-client";

export type Say = { "text": string };
export type At = { "node": string, "generation": bigint };
export type Waiting = { "players": Array<string> };
export type Said = { "from": string, "text": string, "at": At };
export type GetProfile = Record<string, never>;
export type Profile = { "name": string, "coins": bigint, "matches": bigint, "wins": bigint, "room": string | null, "at": At };
export type Play = { "lobby": string };
export type Matched = { "room": string };
export type Step = { "direction": Direction };
export type Direction = "up" | "down" | "left" | "right";
export type Position = { "x": number, "y": number, "score": bigint, "away": boolean, "at": At };
export type Look = Record<string, never>;
export type Board = { "width": number, "height": number, "players": Map<string, Piece>, "coins": Set<Cell>, "seconds_left": number, "at": At };
export type Piece = { "x": number, "y": number, "score": bigint, "away": boolean };
export type Cell = { "x": number, "y": number };
export type Career = Record<string, never>;
export type Stepped = { "player": string, "x": number, "y": number, "score": bigint, "away": boolean };
export type Taken = { "coin": Cell };
export type Left = { "player": string };
export type Tick = { "seconds_left": number, "coin": Cell | null, "at": At };
export type Over = { "scores": Map<string, bigint> };
export type Scene = { "width": number, "height": number, "players": Map<string, Piece>, "coins": Set<Cell>, "seconds_left": number };

/** What each kind takes and sends. */
export interface protocols {
  "lobby": {
    messages: {
      "say": (body: Say) => At;
    };
    pushes: {
      "waiting": Waiting;
      "said": Said;
    };
    view: never;
  };
  "player": {
    messages: {
      "profile": (body: GetProfile) => Profile;
      "play": (body: Play) => null;
    };
    pushes: {
      "matched": Matched;
      "profile": Profile;
    };
    view: never;
  };
  "room": {
    messages: {
      "step": (body: Step) => Position | null;
      "look": (body: Look) => Board;
      "say": (body: Say) => At;
      "career": (body: Career) => Profile | null;
    };
    pushes: {
      "board": Board;
      "stepped": Stepped;
      "taken": Taken;
      "left": Left;
      "tick": Tick;
      "over": Over;
      "said": Said;
    };
    view: Scene;
  };
}

const types: decant.Format[] = [
  { struct: [["text", "string"]] },
  { struct: [["node", "string"], ["generation", "u64"]] },
  { struct: [["players", { list: "string" }]] },
  { struct: [["from", "string"], ["text", "string"], ["at", 1]] },
  { struct: [] },
  { struct: [["name", "string"], ["coins", "u64"], ["matches", "u64"], ["wins", "u64"], ["room", { option: "string" }, [192]], ["at", 1]] },
  { struct: [["lobby", "string"]] },
  { struct: [["room", "string"]] },
  { struct: [["direction", 9]] },
  { enum: [["up"], ["down"], ["left"], ["right"]] },
  { struct: [["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"], ["at", 1]] },
  { struct: [] },
  { struct: [["width", "u8"], ["height", "u8"], ["players", { map: ["string", 13] }], ["coins", { set: 14 }], ["seconds_left", "u32"], ["at", 1]] },
  { struct: [["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"]] },
  { struct: [["x", "u8"], ["y", "u8"]] },
  { struct: [] },
  { struct: [["player", "string"], ["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"]] },
  { struct: [["coin", 14]] },
  { struct: [["player", "string"]] },
  { struct: [["seconds_left", "u32"], ["coin", { option: 14 }, [192]], ["at", 1]] },
  { struct: [["scores", { map: ["string", "u64"] }]] },
  { struct: [["width", "u8"], ["height", "u8"], ["players", { map: ["string", 13] }], ["coins", { set: 14 }], ["seconds_left", "u32"]] },
];

/** Each gives an actor to join. */
export const actors = {
  ["lobby"]: refs<protocols["lobby"]>({
    name: "lobby",
    types,
    messages: [
      ["say", 0, 1],
    ],
    pushes: [["waiting", 2], ["said", 3]],
  }),
  ["player"]: refs<protocols["player"]>({
    name: "player",
    types,
    messages: [
      ["profile", 4, 5],
      ["play", 6, "unit"],
    ],
    pushes: [["matched", 7], ["profile", 5]],
  }),
  ["room"]: refs<protocols["room"]>({
    name: "room",
    types,
    messages: [
      ["step", 8, { option: 10 }],
      ["look", 11, 12],
      ["say", 0, 1],
      ["career", 15, { option: 5 }],
    ],
    pushes: [["board", 12], ["stepped", 16], ["taken", 17], ["left", 18], ["tick", 19], ["over", 20], ["said", 3]],
    view: 21,
  }),
};

function refs<P extends decant.Protocol>(kind: decant.Kind) {
  return (key: string): decant.Ref<P> => ({ kind, key });
}
