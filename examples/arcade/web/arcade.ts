// Written by the game's `--write-types`. Don't edit it.

import type * as decant from "decant-client";

export type Hint = Record<string, never>;
export type Cell = { "x": number, "y": number };
export type Say = { "text": string };
export type At = { "node": string, "generation": bigint };
export type Waiting = { "players": Array<string> };
export type Said = { "from": string, "text": string, "at": At };
export type GetProfile = Record<string, never>;
export type Profile = { "name": string, "coins": bigint, "matches": bigint, "wins": bigint, "room": string | null, "at": At };
export type Play = { "lobby": string };
export type Matched = { "room": string, "url": string | null };
export type Step = { "direction": Direction };
export type Direction = "up" | "down" | "left" | "right";
export type Position = { "x": number, "y": number, "score": bigint, "away": boolean, "at": At };
export type Look = Record<string, never>;
export type Board = { "width": number, "height": number, "players": Map<string, Piece>, "coins": Set<Cell>, "seconds_left": number, "at": At };
export type Piece = { "x": number, "y": number, "score": bigint, "away": boolean };
export type Career = Record<string, never>;
export type Stepped = { "player": string, "x": number, "y": number, "score": bigint, "away": boolean };
export type Taken = { "coin": Cell };
export type Left = { "player": string };
export type Tick = { "seconds_left": number, "coin": Cell | null, "at": At };
export type Over = { "scores": Map<string, bigint> };
export type Scene = { "width": number, "height": number, "players": Map<string, Piece>, "coins": Set<Cell>, "seconds_left": number };

/** What each kind takes and sends. */
export interface protocols {
  "/coach": {
    messages: {
      "hint": (body: Hint) => Cell | null;
    };
    pushes: {
    };
    view: never;
  };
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
  { struct: [] },
  { struct: [["x", "u8"], ["y", "u8"]] },
  { struct: [["text", "string"]] },
  { struct: [["node", "string"], ["generation", "u64"]] },
  { struct: [["players", { list: "string" }]] },
  { struct: [["from", "string"], ["text", "string"], ["at", 3]] },
  { struct: [] },
  { struct: [["name", "string"], ["coins", "u64"], ["matches", "u64"], ["wins", "u64"], ["room", { option: "string" }, [192]], ["at", 3]] },
  { struct: [["lobby", "string"]] },
  { struct: [["room", "string"], ["url", { option: "string" }, [192]]] },
  { struct: [["direction", 11]] },
  { enum: [["up"], ["down"], ["left"], ["right"]] },
  { struct: [["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"], ["at", 3]] },
  { struct: [] },
  { struct: [["width", "u8"], ["height", "u8"], ["players", { map: ["string", 15] }], ["coins", { set: 1 }], ["seconds_left", "u32"], ["at", 3]] },
  { struct: [["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"]] },
  { struct: [] },
  { struct: [["player", "string"], ["x", "u8"], ["y", "u8"], ["score", "u64"], ["away", "bool"]] },
  { struct: [["coin", 1]] },
  { struct: [["player", "string"]] },
  { struct: [["seconds_left", "u32"], ["coin", { option: 1 }, [192]], ["at", 3]] },
  { struct: [["scores", { map: ["string", "u64"] }]] },
  { struct: [["width", "u8"], ["height", "u8"], ["players", { map: ["string", 15] }], ["coins", { set: 1 }], ["seconds_left", "u32"]] },
];

/** Each gives an actor to join. */
export const actors = {
  ["/coach"]: refs<protocols["/coach"]>({
    name: "/coach",
    types,
    messages: [
      ["hint", 0, { option: 1 }],
    ],
    pushes: [],
  }),
  ["lobby"]: refs<protocols["lobby"]>({
    name: "lobby",
    types,
    messages: [
      ["say", 2, 3],
    ],
    pushes: [["waiting", 4], ["said", 5]],
  }),
  ["player"]: refs<protocols["player"]>({
    name: "player",
    types,
    messages: [
      ["profile", 6, 7],
      ["play", 8, "unit"],
    ],
    pushes: [["matched", 9], ["profile", 7]],
  }),
  ["room"]: refs<protocols["room"]>({
    name: "room",
    types,
    messages: [
      ["step", 10, { option: 12 }],
      ["look", 13, 14],
      ["say", 2, 3],
      ["career", 16, { option: 7 }],
    ],
    pushes: [["board", 14], ["stepped", 17], ["taken", 18], ["left", 19], ["tick", 20], ["over", 21], ["said", 5]],
    view: 22,
  }),
};

function refs<P extends decant.Protocol>(kind: decant.Kind) {
  return (key: string): decant.Ref<P> => ({ kind, key });
}
