// Looks one actor up, and shows its state.

import { byId, count, element, pill, size } from "./view.js";

const TONES = { awake: "active", asleep: "gone", ended: "gone", waiting: "draining", halted: "trouble" };
let lookUp;

export function wireActor(show) {
  lookUp = show;
  byId("find").onsubmit = (event) => {
    event.preventDefault();
    openActor(byId("find-name").value.trim());
  };
  byId("actor-close").onclick = () => byId("actor").close();
  byId("actor-refresh").onclick = () => openActor(byId("actor-name").textContent);
}

export async function openActor(name) {
  byId("actor-name").textContent = name;
  for (const part of ["condition", "facts", "error", "state"]) byId(`actor-${part}`).replaceChildren();
  if (!byId("actor").open) byId("actor").showModal();
  const draw = await lookUp(name).then(
    (details) => () => drawActor(details),
    (error) => () => (byId("actor-error").textContent = error.message),
  );
  // The operator may have asked for another meanwhile.
  if (byId("actor-name").textContent === name) draw();
}

function link(actor) {
  return Object.assign(element("button", "", actor), { type: "button", onclick: () => openActor(actor) });
}

function drawActor({ actor, node, condition, why, quarantined, bytes, contents }) {
  const facts = [
    ["node", node],
    ["beside", actor?.startsWith("/") ? link(actor.split("/").slice(3).join("/")) : null],
    ["why", why],
    ["in quarantine", quarantined],
    ["image", size(bytes)],
    ["sessions", contents && count(contents.sessions)],
    ["timers", contents && count(contents.timers)],
    ["effects", contents && count(contents.effects)],
    ["caveat", contents?.caveat],
  ];
  const known = facts.filter(([, value]) => value != null);
  byId("actor-condition").replaceChildren(pill(TONES[condition], condition));
  byId("actor-facts").replaceChildren(...known.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));
  byId("actor-state").textContent = contents?.state == null ? "" : JSON.stringify(contents.state, null, 2);
}
