// The page takes its door and token from `config.json`, or from `#door=URL&token=JWT`.

import { Board } from "./board.js";
import { Connection } from "./connection.js";
import * as panel from "./panel.js";

const ROOM = "room/demo";
const PROBE_MS = 100;
const PAUSE_MS = 3000;
const KEYS = {
  ArrowUp: "up",
  ArrowDown: "down",
  ArrowLeft: "left",
  ArrowRight: "right",
  KeyW: "up",
  KeyS: "down",
  KeyA: "left",
  KeyD: "right",
};

const $ = (id) => document.getElementById(id);
const banner = (text) => ($("banner").textContent = text);

const { doors, token } = await readConfig().catch((error) => {
  banner("No config.json here. Run `make demo`, or open this page with #door=URL&token=JWT.");
  throw error;
});
const board = new Board(subjectOf(token));
let connection;
let dials = 0;

async function readConfig() {
  const { door, token } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return token ? { doors: [door], token } : (await fetch("config.json")).json();
}

function subjectOf(token) {
  const claims = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
  return JSON.parse(new TextDecoder().decode(Uint8Array.from(claims, (c) => c.charCodeAt(0)))).sub;
}

function showClock({ seconds_left: seconds, at }) {
  $("clock").textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  panel.showPlace("room", at.node);
}

function showCareer(profile) {
  if (profile?.matches) panel.log(`So far: ${profile.coins} coins, ${profile.wins} wins`);
}

const pushes = {
  board(whole) {
    banner("");
    board.reset(whole);
    showClock(whole);
    connection.ask("career", {}, showCareer);
  },
  tick(tick) {
    if (tick.coin) board.addCoin(tick.coin);
    showClock(tick);
  },
  stepped: (step) => board.step(step),
  taken: ({ coin }) => board.takeCoin(coin),
  left: ({ player }) => board.remove(player),
  said: ({ from, text }) => panel.log(`${from}: ${text}`),
  over({ scores }) {
    const [winner, coins] = Object.entries(scores).sort(([, a], [, b]) => b - a)[0] ?? [];
    banner(
      coins
        ? `${winner === board.me ? "You win" : `${winner} wins`} with ${coins}.`
        : "Time is up.",
    );
  },
};

function connect() {
  const own = new Connection(doors[dials++ % doors.length], token, {
    open() {
      panel.count("sockets");
      own.join(ROOM);
    },
    node: (node) => panel.showPlace("connection", node),
    delivery: ({ inOrder }) => panel.count(inOrder ? "deliveries" : "faults"),
    push: (name, body) => pushes[name]?.(body),
    closed({ code, reason }) {
      // A crash has rewound the room. It keeps this player's piece, and greets a join with the board.
      if (code === "expired") {
        panel.log("The match went back a moment");
        return own.join(ROOM);
      }
      if (code !== "ended") banner(reason);
      setTimeout(() => own.join(ROOM), PAUSE_MS);
    },
    broken(reason) {
      banner(`${reason}. Trying again…`);
      panel.forgetConnection();
      setTimeout(connect, PAUSE_MS);
    },
  });
  connection = own;
}

function step(direction) {
  if (direction) connection.ask("step", { direction });
}

connect();

setInterval(() => {
  const sentAt = performance.now();
  connection.ask("look", {}, (whole) => {
    showClock(whole);
    panel.showRoundTrip(sentAt);
  });
}, PROBE_MS);

addEventListener("keydown", (event) => {
  if (event.target === $("line") || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.key === "Enter" || KEYS[event.code]) event.preventDefault();
  if (event.key === "Enter") $("line").focus();
  step(KEYS[event.code]);
});

$("board").onpointerdown = (event) => step(board.directionTo(event.clientX, event.clientY));

$("chat").onsubmit = (event) => {
  event.preventDefault();
  if ($("line").value) connection.ask("say", { text: $("line").value });
  $("line").value = "";
  $("line").blur();
};
