// Small helpers for drawing. Text always goes in as text, since players choose actors' names.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export const faint = (text) => element("span", "faint", text);
export const pill = (tone, text) => element("span", `pill ${tone}`, text);
export const split = (left, right) => element("span", "split", left, right);

/** Sets how much of a bar or a tile is filled, from 0 to 1. */
export function fill(target, part) {
  target.style.setProperty("--part", `${100 * Math.min(1, Math.max(0, part || 0))}%`);
  return target;
}

export const bar = (part) => fill(element("span", "bar"), part);

export const count = (number) => (number == null ? "–" : Math.round(number).toLocaleString("en"));
export const size = (bytes) => (bytes < 1e3 ? `${count(bytes)} bytes` : bytes < 1e6 ? `${count(bytes / 1e3)} kB` : `${(bytes / 1e6).toFixed(1)} MB`);
export const micros = (us) => (us < 1e3 ? `${count(us)} µs` : us < 1e6 ? `${(us / 1e3).toFixed(1)} ms` : seconds(us / 1e3));
export const seconds = (ms) => `${(ms / 1000).toFixed(1)} s`;

export function drainedPart(drain) {
  const all = drain.actors_at_start + drain.connections_at_start;
  const left = drain.actors_left + drain.connections_left;
  // The last tenth stands for the replicas of logs.
  return drain.safe ? 1 : 0.9 * (all ? 1 - left / all : 1);
}
