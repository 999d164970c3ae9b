// The header's pills, the totals, the problems and the drains.

import { bar, byId, count, drainedPart, element, faint, pill, seconds, split } from "./view.js";

const MOST_NAMES = 5;

export function drawPanels(fleet, nodes) {
  drawPills(fleet.cluster);
  drawTotals(nodes);
  drawProblems(fleet.problems);
  drawDrains(nodes.filter((node) => node.drain));
}

function drawPills({ directory_reachable, replicas, settled }) {
  byId("pills").replaceChildren(
    settled ? pill("good", "settled") : pill("draining", "not settled"),
    replicas > 1 ? pill("good", `${replicas} replicas of each log`) : pill("draining", "one replica of each log"),
    directory_reachable ? pill("good", "directory reachable") : pill("trouble", "directory unreachable"),
  );
}

function drawTotals(nodes) {
  const sum = (figure) => nodes.reduce((total, node) => total + (figure(node) ?? 0), 0);
  const totals = [
    ["active nodes", `${sum((node) => +(node.standing === "active"))} of ${nodes.length}`],
    ["actors", count(sum((node) => node.status?.actors))],
    ["connections", count(sum((node) => node.status?.connections))],
    ["turns a second", count(nodes.some((node) => node.turnRate != null) ? sum((node) => node.turnRate) : null)],
    ["messages waiting", count(sum((node) => node.status?.backlog))],
    ["moves under way", count(new Set(nodes.flatMap((node) => node.status?.moves.map(({ id }) => id) ?? [])).size)],
  ];
  byId("totals").replaceChildren(...totals.map(([name, value]) => element("div", "card", faint(name), element("b", "", value))));
}

function drawProblems(problems) {
  const line = ({ nodes, text }) => {
    const others = nodes.length > MOST_NAMES ? ` and ${nodes.length - MOST_NAMES} more` : "";
    return element("p", "", element("b", "", nodes.slice(0, MOST_NAMES).join(", ") + others), text);
  };
  byId("problems").hidden = problems.length === 0;
  byId("problems").replaceChildren(...problems.map(line));
}

function drawDrains(nodes) {
  const urgency = ({ drain }) => (drain.blocked ? -1 : drain.off ? 2 : drainedPart(drain));
  const rows = nodes.sort((a, b) => urgency(a) - urgency(b)).map(({ name, drain }) => {
    const [tone, note] = describeDrain(drain);
    const took = faint(drain.elapsed_ms == null ? "" : seconds(drain.elapsed_ms));
    return element("div", tone, split(element("b", "", name), took), bar(drainedPart(drain)), faint(note));
  });
  const safe = nodes.filter((node) => node.drain.safe).length;
  byId("drain-count").textContent = nodes.length > 0 ? `${safe} of ${nodes.length} safe` : "";
  byId("drains").replaceChildren(...(rows.length > 0 ? rows : [faint("None. Pick a node to drain it.")]));
}

function describeDrain({ off, safe, blocked, actors_left, connections_left }) {
  if (off) return ["gone", "drained, and answers no more"];
  if (safe) return ["drained", "safe to switch off"];
  if (blocked) return ["trouble", blocked];
  const left = [[actors_left, "actor"], [connections_left, "connection"]].filter(([number]) => number > 0);
  const words = left.map(([number, what]) => `${count(number)} ${what}${number > 1 ? "s" : ""}`);
  return ["draining", left.length > 0 ? `${words.join(" and ")} to go` : "handing on its replicas of logs"];
}
