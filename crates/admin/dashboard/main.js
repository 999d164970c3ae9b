// Signs in, asks the node for the whole fleet once a second, and draws it.

import { wireActor } from "./actor.js";
import { WINDOW_SECONDS, drawChart } from "./chart.js";
import { drawNodes, wireDetails } from "./nodes.js";
import { drawPanels } from "./panels.js";
import { updateRoster } from "./roster.js";
import { wireTail } from "./tail.js";
import { drawTop, wireTop } from "./top.js";
import { byId, element, pill } from "./view.js";

const INTERVAL_MS = 1000;
/** Every node reports for each poll, so a fleet of over 200 is asked less often. */
const INTERVAL_PER_NODE_MS = 5;
const TIMEOUT_MS = 8000;
const ACTOR_TIMEOUT_MS = 30000;
const main = document.querySelector("main");
const delays = new Map();
let nodes = [];
let polledAt = -Infinity;

/** A state may hold 64-bit numbers, which a JavaScript number would round. */
function keepDigits(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context?.source ? JSON.rawJSON(context.source) : value;
}

async function call(method, path, request, timeoutMs = TIMEOUT_MS) {
  const headers = { authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(`v1/${path}`, { method, headers, body: JSON.stringify(request), signal: AbortSignal.timeout(timeoutMs) });
  const body = JSON.parse(await response.text(), request && keepDigits);
  if (response.status === 401) signOut(body.error);
  if (!response.ok) throw new Error(body.error);
  return body;
}

function signOut(why) {
  sessionStorage.removeItem("token");
  [main.hidden, byId("login").hidden] = [true, false];
  byId("login-error").textContent = why;
  byId("pills").replaceChildren();
  byId("token").focus();
}

function remember(fresh) {
  // A later answer has more of the current second, but lacks any node that was switched off since.
  for (const delay of fresh) {
    const known = delays.get(delay.second) ?? delay;
    delays.set(delay.second, Object.fromEntries(Object.entries(delay).map(([key, value]) => [key, Math.max(value, known[key] ?? 0)])));
  }
  const newest = Math.max(...delays.keys());
  for (const second of delays.keys()) if (second < newest - WINDOW_SECONDS) delays.delete(second);
  return [...delays.values()].sort((a, b) => a.second - b.second);
}

async function poll() {
  const now = performance.now();
  const elapsedSeconds = (now - polledAt) / 1000;
  try {
    const fleet = await call("GET", `fleet?seconds=${Math.min(WINDOW_SECONDS, Math.ceil(elapsedSeconds) + 4)}`);
    polledAt = now;
    [main.hidden, byId("login").hidden, main.className] = [false, true, ""];
    nodes = updateRoster(fleet, now);
    drawPanels(fleet, nodes);
    drawNodes(nodes);
    drawTop(fleet.top);
    drawChart(byId("chart"), remember(fleet.delays));
  } catch (error) {
    if (!sessionStorage.token) return;
    main.className = "stale";
    byId("pills").replaceChildren(pill("trouble", `No news from ${location.host}: ${error.message}`), ...otherDashboards());
  }
}

/** The node that serves this page may be the one that was just drained. */
function otherDashboards() {
  const others = nodes.filter((node) => node.standing === "active" && node.identity.admin_address !== location.host);
  return others.slice(0, 2).map(({ name, identity }) => {
    const href = `${location.protocol}//${identity.admin_address}/`;
    return Object.assign(element("a", "pill active", `Ask ${name}`), { href });
  });
}

wireDetails((name, verb) => call("POST", `nodes/${encodeURIComponent(name)}/${verb}`));
wireActor((actor) => call("POST", "actors/show", { actor }, ACTOR_TIMEOUT_MS));
wireTail((actor, after) => call("POST", "actors/tail", { actor, after }));
wireTop();
byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  byId("token").value = "";
};

// A link may carry the token after its #, which no server sees. It must not stay in the address bar.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) sessionStorage.token = linked;
history.replaceState(null, "", location.pathname);
if (!sessionStorage.token) signOut("");

for (;;) {
  const asking = sessionStorage.token && !document.hidden;
  if (asking) await poll();
  await new Promise((resume) => setTimeout(resume, asking ? Math.max(INTERVAL_MS, nodes.length * INTERVAL_PER_NODE_MS) : 100));
}
