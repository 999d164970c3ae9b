// The nodes, as cards or, when there are many, as tiles; and the dialog that drains one.

import { bar, byId, count, drainedPart, element, faint, fill, pill, size, split } from "./view.js";

const MOST_CARDS = 20;
const buttons = new Map();
let latest = [];
let opened = null;

const tone = (node) => (node.troubled ? "trouble" : node.standing);
const standing = (node) => pill(tone(node), node.status || node.standing !== "active" ? node.standing : "silent");
const cordoned = (node) => node.standing === "draining" || node.standing === "drained";
const runs = (node) => node.standing !== "dead" && node.standing !== "gone";

export function drawNodes(nodes) {
  latest = nodes;
  const [grid, many] = [byId("nodes"), nodes.length > MOST_CARDS];
  const busiest = Math.max(1, ...nodes.map((node) => node.turnRate ?? 0));
  const stem = commonStem(nodes.map((node) => node.name));
  grid.classList.toggle("many", many);

  for (const [name, button] of buttons) {
    if (nodes.some((node) => node.name === name)) continue;
    button.remove();
    buttons.delete(name);
  }
  nodes.forEach((node, index) => {
    const button = buttons.get(node.name) ?? makeButton(node);
    const load = node.standing === "gone" ? 0 : node.drain ? drainedPart(node.drain) : node.turnRate / busiest;
    button.className = `node ${tone(node)}`;
    button.title = `${node.name}: ${count(node.status?.actors)} actors, ${count(node.turnRate)} turns a second`;
    fill(button, node.troubled && !node.status ? 1 : load).replaceChildren(...(many ? [node.name.slice(stem)] : card(node, load)));
    if (grid.children[index] !== button) grid.insertBefore(button, grid.children[index] ?? null);
  });
  if (byId("details").open) drawDetails();
}

/** The length of what all names start with, short of their numbers. A tile has no room for it. */
function commonStem(names) {
  let stem = names[0]?.replace(/\d+$|.$/, "") ?? "";
  for (const name of names) while (!name.startsWith(stem)) stem = stem.slice(0, -1);
  return stem.length;
}

function makeButton({ name }) {
  const button = element("button", "node");
  button.dataset.node = name;
  button.onclick = () => {
    opened = name;
    byId("details-error").textContent = "";
    drawDetails();
    byId("details").showModal();
  };
  buttons.set(name, button);
  return button;
}

function card(node, load) {
  const figure = (name, value) => split(faint(name), element("span", "", count(value)));
  return [
    split(element("b", "", node.name), standing(node)),
    bar(load),
    ...(node.identity?.pool ? [split(faint("pool"), element("span", "", node.identity.pool))] : []),
    figure("turns a second", node.turnRate),
    figure("actors", node.status?.actors),
    figure("connections", node.status?.connections),
    element("span", "hint", !runs(node) ? "" : cordoned(node) ? "Uncordon…" : "Drain…"),
  ];
}

function drawDetails() {
  const node = latest.find((node) => node.name === opened);
  if (!node) return byId("details").close();
  const { identity, status } = node;
  const facts = [
    ["Actors", status && `${count(status.actors)}, with ${size(status.state_bytes)} of state`],
    ["Shards", node.shards > 0 && `${count(node.shards)}, or ${(100 * node.share).toFixed(1)}% of all actor ids`],
    ["Connections", status && count(status.connections)],
    ["At their seats", status?.seated + status?.unseated > 0 && `${count(status.seated)} of ${count(status.seated + status.unseated)}`],
    ["Doors", node.doors?.join(" ")],
    ["Turns a second", status && count(node.turnRate)],
    ["Backlog", status && count(status.backlog)],
    ["Moves", status?.moves.length > 0 && `${status.moves.length} under way`],
    ["Log kept by", node.replicas?.join(", ")],
    ["Zone", identity.zone],
    ["Pool", identity.pool],
    ["Groups outside their pools", Object.entries(status?.outside_pools ?? {}).map(([pool, groups]) => `${count(groups)} of ${pool}`).join(", ")],
    ["Game version", String(identity.game_version)],
    ["Admin address", identity.admin_address],
    ["Drain blocked", status?.drain?.blocked],
    ...node.problems.map((text) => ["Problem", text]),
  ];
  const rows = facts.filter(([, value]) => value);
  byId("details-name").textContent = node.name;
  byId("details-standing").replaceChildren(standing(node));
  byId("details-facts").replaceChildren(...rows.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));
  const order = byId("details-order");
  order.hidden = !runs(node);
  order.value = cordoned(node) ? "uncordon" : "drain";
  order.textContent = `${cordoned(node) ? "Uncordon" : "Drain"} ${node.name}`;
}

/** `giveOrder(name, verb)` throws if the order is refused. */
export function wireDetails(giveOrder) {
  const [dialog, order] = [byId("details"), byId("details-order")];
  byId("details-close").onclick = () => dialog.close();
  order.onclick = async () => {
    order.disabled = true;
    try {
      await giveOrder(opened, order.value);
      dialog.close();
    } catch (error) {
      byId("details-error").textContent = error.message;
    }
    order.disabled = false;
  };
}
