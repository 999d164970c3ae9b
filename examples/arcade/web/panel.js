// Where the room and the connection are, and what their moves cost.

const SHOWN_MS = 30_000;
const LOG_LINES = 14;

const $ = (id) => document.getElementById(id);
const places = { connection: { moves: 0 }, room: { moves: 0 } };
let trips = [];
let marks = [];

export function count(id) {
  $(id).textContent = Number($(id).textContent) + 1;
}

export function log(text, className = "") {
  const line = Object.assign(document.createElement("li"), { className });
  const time = document.createElement("time");
  time.textContent = new Date().toLocaleTimeString("en-GB");
  line.append(time, text);
  $("log").prepend(line);
  $("log").children[LOG_LINES]?.remove();
}

/** Shows that the `connection` or the `room` is on `node`. */
export function showPlace(what, node) {
  const place = places[what];
  if (place.node === node) return;
  if (place.node) {
    place.moves += 1;
    marks.push({ at: performance.now(), what });
    log(`Your ${what} moved: ${place.node} → ${node}`, what);
    $(what).animate({ background: ["var(--colour)", "var(--card)"] }, 900);
  }
  place.node = node;
  $(what).querySelector("b").textContent = node;
  const times = ["not moved yet", "moved once"][place.moves] ?? `moved ${place.moves} times`;
  $(what).querySelector("small").textContent = times;
}

/** A new socket is not a move. */
export function forgetConnection() {
  places.connection.node = undefined;
  $("connection").querySelector("b").textContent = "–";
}

export function showRoundTrip(sentAt) {
  const now = performance.now();
  const isShown = ({ at }) => at > now - SHOWN_MS;
  trips = [...trips.filter(isShown), { at: now, ms: now - sentAt }];
  marks = marks.filter(isShown);
  const worst = Math.max(...trips.map(({ ms }) => ms));
  $("worst").textContent = `now ${(now - sentAt).toFixed(0)} ms, worst ${worst.toFixed(0)} ms`;
  draw(now, Math.max(worst, 33));
}

function draw(now, topMs) {
  const { width, height } = $("delays");
  const pen = $("delays").getContext("2d");
  const x = (at) => (width - 4) * (1 - (now - at) / SHOWN_MS);
  const y = (ms) => height - ((height - 24) * ms) / topMs;
  const style = getComputedStyle(document.body);
  pen.clearRect(0, 0, width, height);
  pen.fillStyle = "#7ee2a8";
  for (const { at, ms } of trips) pen.fillRect(x(at), y(ms) - 2, 2, height);
  for (const { at, what } of marks) {
    pen.fillStyle = style.getPropertyValue(`--${what}`);
    const top = what === "room" ? 14 : 0;
    pen.fillRect(x(at), top, 1, height);
    pen.fillRect(x(at) - 5, top, 11, 11);
  }
  pen.fillStyle = style.getPropertyValue("--dim");
  pen.font = "20px system-ui";
  pen.fillRect(0, y(1000 / 60), width, 1);
  pen.fillText("one frame", 0, y(1000 / 60) - 6);
}
