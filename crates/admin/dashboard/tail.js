// Follows the turns of the actor that is shown, as `decant actor tail` does.

import { byId, count, element, faint, micros } from "./view.js";

const INTERVAL_MS = 500;
const MOST_LINES = 200;
let ask;
/** Each following has its own object, so that one which has been ended drops its last answer. */
let following = null;

export function wireTail(tail) {
  ask = tail;
  byId("actor-follow").onclick = () => (following ? stop() : follow(byId("actor-name").textContent));
  byId("actor").onclose = () => {
    stop();
    byId("actor-turns").replaceChildren();
  };
}

function stop() {
  following = null;
  byId("actor-follow").textContent = "Follow its turns";
}

async function follow(actor) {
  const mine = (following = {});
  byId("actor-follow").textContent = "Stop following";
  byId("actor-turns").replaceChildren();
  let [after, lastNote] = [null, ""];
  while (following === mine) {
    const tail = await ask(actor, after).catch((error) => ({ error, turns: [], next: after }));
    if (following !== mine) return;
    const note = noteOf(tail);
    const lines = [...(note && note !== lastNote ? [element("p", "", faint(note))] : []), ...tail.turns.slice(-MOST_LINES).map(line)];
    byId("actor-turns").prepend(...lines.reverse());
    [...byId("actor-turns").children].slice(MOST_LINES).forEach((old) => old.remove());
    [after, lastNote] = [tail.next, note];
    await new Promise((resume) => setTimeout(resume, INTERVAL_MS));
  }
}

function noteOf({ error, skipped, missing, node }) {
  if (error) return error.message;
  if (missing.length > 0) return `No answer from ${missing.join(", ")}, so turns may be missing.`;
  return skipped > 0 ? `${count(skipped)} turns came too fast to be shown.` : `Following it on ${node}, newest first.`;
}

function line({ at, node, message, from, body, wait_us, took_us, failure }) {
  const time = new Date(at / 1000).toISOString().slice(11, 23);
  const times = `took ${micros(took_us)}${wait_us == null ? "" : `, waited ${micros(wait_us)}`}`;
  const what = element("b", "", message);
  const parts = [faint(`${time} ${node} `), what, ` from ${from}, ${times} `, faint(body == null ? "" : JSON.stringify(body))];
  return element("p", "", ...parts, element("span", "error", failure ? ` ${failure.code}: ${failure.reason}` : ""));
}
