// Delay over time, on a logarithmic scale: a quiet commit and a fault differ by a thousand times.

export const WINDOW_SECONDS = 180;
const FRAME_MS = 16;
const MARGIN = { left: 54, right: 8, top: 8, bottom: 20 };

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

const label = (ms) => (ms >= 1000 ? `${ms / 1000} s` : `${ms} ms`);

/** `delays` are the API's, oldest first. */
export function drawChart(target, delays) {
  const { clientWidth: width, clientHeight: height } = target;
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const now = delays.at(-1)?.second ?? 0;
  const worstUs = Math.max(0, ...delays.flatMap((it) => [it.commit_max_us, it.pause_max_us, it.answer_max_us, it.wait_max_us]));
  const [low, high] = [-1, Math.max(2, Math.ceil(Math.log10(worstUs / 1000)))];
  const x = (second) => right - ((now - second) / WINDOW_SECONDS) * (right - MARGIN.left);
  const y = (ms) => bottom - ((Math.max(low, Math.log10(ms)) - low) / (high - low)) * (bottom - MARGIN.top);
  const level = (ms, kind) => shape("line", { class: kind, x1: MARGIN.left, x2: right, y1: y(ms), y2: y(ms) });

  const parts = [];
  for (let power = low; power <= high; power++) {
    const ms = 10 ** power;
    parts.push(level(ms, "grid"), shape("text", { x: MARGIN.left - 8, y: y(ms) + 4, "text-anchor": "end" }, label(ms)));
  }
  for (let ago = 0; ago <= WINDOW_SECONDS; ago += 60) {
    const place = { x: x(now - ago), y: height - 3, "text-anchor": ago ? "middle" : "end" };
    parts.push(shape("text", place, ago ? `${ago / 60} min ago` : "now"));
  }
  parts.push(level(FRAME_MS, "frame"), shape("text", { x: MARGIN.left + 4, y: y(FRAME_MS) - 5 }, "one frame, 16 ms"));

  const line = (kind, microseconds) => {
    const steps = delays.filter((it) => microseconds(it) > 0).map((it, index, known) => {
      const joined = known[index - 1]?.second === it.second - 1;
      return `${joined ? "L" : "M"}${x(it.second)} ${y(microseconds(it) / 1000)}h0`;
    });
    return shape("path", { class: kind, d: steps.join("") });
  };
  parts.push(line("commit", (it) => it.commit_max_us), line("wait", (it) => it.wait_max_us));
  parts.push(line("slowest", (it) => it.answer_max_us), line("mean", (it) => it.answer_total_us / it.answers));
  for (const { second, pause_max_us } of delays.filter((it) => it.pause_max_us > 0)) {
    const tip = shape("title", {}, `${(pause_max_us / 1000).toFixed(1)} ms`);
    parts.push(shape("circle", { class: "pause", cx: x(second), cy: y(pause_max_us / 1000), r: 3 }, tip));
  }
  target.replaceChildren(shape("svg", { role: "img", "aria-label": "Delay over the last three minutes" }, ...parts));
}
