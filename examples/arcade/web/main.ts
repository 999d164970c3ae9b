// The page takes its door and token from `config.json`, or from `#door=URL&token=JWT`.

import { type Actor, Client, type Push, type Status } from "decant-client";
import { actors, type Direction, type Over, type protocols } from "./arcade.js";
import { Board } from "./board.js";
import * as panel from "./panel.js";

type Room = protocols["room"];

const PROBE_MS = 100;
const PAUSE_MS = 3000;
const KEYS: Record<string, Direction | undefined> = {
  ArrowUp: "up",
  ArrowDown: "down",
  ArrowLeft: "left",
  ArrowRight: "right",
  KeyW: "up",
  KeyS: "down",
  KeyA: "left",
  KeyD: "right",
};

const $ = (id: string) => document.getElementById(id)!;
const banner = (text: string) => ($("banner").textContent = text);
const line = $("line") as HTMLInputElement;
/** Asks fail when the match ends, and `play` shows why it did. */
const ignore = () => {};

const { doors, token } = await readConfig().catch((error) => {
  banner("No config.json here. Run `make demo`, or open this page with #door=URL&token=JWT.");
  throw error;
});
const board = new Board(subjectOf(token));
let client: Client | undefined;
let room: Actor<Room> | undefined;
let isConnected = false;
let knownHandovers = 0;
/** The time that the next tick must show, if none is lost or repeated. */
let nextTick: number | undefined;

async function readConfig(): Promise<{ doors: string[]; token: string }> {
  const { door, token } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return token ? { doors: [door], token } : (await fetch("config.json")).json();
}

function subjectOf(token: string): string {
  const claims = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
  return JSON.parse(new TextDecoder().decode(Uint8Array.from(claims, (c) => c.charCodeAt(0)))).sub;
}

function showClock(seconds: number): void {
  $("clock").textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

function showWinner({ scores }: Over): void {
  const [winner, coins] = [...scores].sort(([, a], [, b]) => Number(b - a))[0] ?? [];
  const verdict = winner === board.me ? "You win" : `${winner} wins`;
  banner(coins ? `${verdict} with ${coins}.` : "Time is up.");
}

function onStatus({ node, handovers }: Status): void {
  if (node && (!isConnected || handovers > knownHandovers)) panel.count("sockets");
  knownHandovers = handovers;
  isConnected = Boolean(node);
  if (node) panel.showPlace("connection", node);
  else panel.forgetConnection();
}

function onPush({ name, body }: Push<Room>): void {
  if (name === "said") panel.log(`${body.from}: ${body.text}`);
  if (name === "over") showWinner(body);
  if (name === "tick") {
    panel.count(body.seconds_left === (nextTick ?? body.seconds_left) ? "deliveries" : "faults");
    nextTick = body.seconds_left - 1;
  }
}

/** Plays one match to its end. */
async function play(): Promise<void> {
  if (!client || client.status.ended) client = await Client.connect({ doors, token, onStatus });
  nextTick = undefined;
  room = await client.subscribe(actors.room("demo"), {
    onPush,
    onView(scene, changes) {
      if (changes.isFirst) banner("");
      board.show(scene, changes);
      showClock(scene.seconds_left);
    },
    onRewound() {
      nextTick = undefined;
      panel.log("The match went back a moment");
    },
  });
  const profile = await room.ask("career", {}).catch(ignore);
  if (profile?.matches) panel.log(`So far: ${profile.coins} coins, ${profile.wins} wins`);
  const end = await room.closed;
  if (end.code !== "ended") throw end;
}

function step(direction: Direction | undefined): void {
  if (direction) room?.ask("step", { direction }).catch(ignore);
}

setInterval(async () => {
  const sentAt = performance.now();
  const answer = isConnected && (await room?.ask("look", {}).catch(ignore));
  if (!answer) return;
  panel.showPlace("room", answer.at.node);
  panel.showRoundTrip(sentAt);
}, PROBE_MS);

addEventListener("keydown", (event) => {
  if (event.target === line || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.key === "Enter" || KEYS[event.code]) event.preventDefault();
  if (event.key === "Enter") line.focus();
  step(KEYS[event.code]);
});

$("board").onpointerdown = (event) => step(board.directionTo(event.clientX, event.clientY));

$("chat").onsubmit = (event) => {
  event.preventDefault();
  if (line.value)
    room?.ask("say", { text: line.value }).catch(() => panel.log("Nobody heard that"));
  line.value = "";
  line.blur();
};

for (;;) {
  await play().catch((error: Error) => banner(`${error.message}. Trying again…`));
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}
