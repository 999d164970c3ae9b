// The actors and handlers that use most, as `decant top` ranks them.

import { openActor } from "./actor.js";
import { byId, count, element, faint, micros, size } from "./view.js";

const MOST_ROWS = 10;
/** For each measure, an actor's figure and a handler's. */
const MEASURES = { cpu: ["cpu_us", "busy_us"], wait: ["wait_us", "wait_us"], size: ["bytes", "bytes"] };
let latest;

export function wireTop() {
  byId("top-by").onchange = () => drawTop(latest);
  // The rows are redrawn each second, which would swallow a click that lasts until then.
  byId("top-actors").onpointerdown = ({ target }) => target.dataset.actor && openActor(target.dataset.actor);
  byId("top-actors").onkeydown = (event) => {
    if (event.key !== "Enter" || !event.target.dataset.actor) return;
    event.preventDefault();
    openActor(event.target.dataset.actor);
  };
}

export function drawTop(top) {
  latest = top;
  const [ofActor, ofHandler] = MEASURES[byId("top-by").value];
  const first = (all, key) => [...all].sort((a, b) => b[key] - a[key]).slice(0, MOST_ROWS);
  const focused = document.activeElement.dataset.actor;
  drawRows("top-actors", first(top.actors, ofActor).map(actorCells), "No actor is awake.");
  drawRows("top-handlers", first(top.handlers, ofHandler).map((it) => handlerCells(it, top.seconds)), "No handler has run lately.");
  [...byId("top-actors").querySelectorAll("button")].find((it) => it.dataset.actor === focused)?.focus({ preventScroll: true });
}

function drawRows(id, rows, ifNone) {
  const row = (cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));
  byId(id).replaceChildren(...(rows.length > 0 ? rows : [[faint(ifNone)]]).map(row));
}

const partOfCore = (microsASecond) => `${(microsASecond / 1e4).toFixed(1)}%`;

function actorCells({ actor, node, cpu_us, turns, wait_us, bytes }) {
  const link = element("button", "link", actor);
  link.dataset.actor = actor;
  return [element("span", "", link, " ", faint(`on ${node}`)), partOfCore(cpu_us), count(turns), micros(wait_us), size(bytes)];
}

function handlerCells({ kind, message, turns, failures, busy_us, longest_us, wait_us, bytes }, seconds) {
  return [
    element("span", "", faint(kind), " ", message),
    partOfCore(busy_us / seconds),
    count(Math.ceil(turns / seconds)),
    micros(busy_us / turns),
    micros(longest_us),
    micros(wait_us),
    element("span", failures > 0 ? "error" : "", count(failures)),
    size(bytes / seconds),
  ];
}
