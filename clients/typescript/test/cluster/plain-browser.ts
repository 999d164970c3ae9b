// A talker in Chromium, on a plain WebSocket over TLS and none of our library. A second tab plays
// the example's page meanwhile. `DECANT_SCREENSHOT` names a picture of it to save.

import assert from "node:assert/strict";
import { browser, openTab } from "./chromium.js";
import { obey, settings } from "./harness.js";

const WEB = new URL("../../../../../examples/arcade/web/", import.meta.url);

/** Runs inside the browser. */
function openPlainSocket({ url, token }: { url: string; token: string }) {
  const record = {
    node: undefined as string | undefined,
    said: 0,
    heard: [] as string[][],
    answered: [] as number[],
    /** The socket's events, and every frame that is out of place. */
    events: [] as string[],
  };
  const socket = new WebSocket(url);
  const send = (frame: object) => socket.send(JSON.stringify(frame));
  let [seq, ack, timer] = [0, 0, 0];
  const say = () => {
    const type = ++record.said % 2 === 1 ? "ask" : "tell";
    send({ type, name: "say", body: { text: String(record.said) } });
  };
  const talker = {
    record,
    talk: () => (timer = window.setInterval(say, 5)),
    hush: () => window.clearInterval(timer),
    isDone: () => ack === record.said && record.answered.length >= record.said / 2,
  };
  return new Promise<typeof talker>((resolve) => {
    socket.onopen = () => {
      record.events.push("open");
      send({ type: "hello", token });
      send({ type: "join", actor: "lobby/main" });
    };
    socket.onclose = socket.onerror = (event: Event) => {
      record.events.push(event.type);
      resolve(talker);
    };
    socket.onmessage = ({ data }) => {
      const frame = JSON.parse(data);
      if ("seq" in frame && frame.seq !== ++seq) record.events.push(data);
      ack = frame.ack ?? ack;
      if (frame.type === "welcome" || frame.type === "moved") record.node = frame.node;
      else if (frame.type === "joined") resolve(talker);
      else if (frame.type === "answer") record.answered.push(frame.to);
      else if (frame.type === "push") record.heard.push([frame.body.from, frame.body.text]);
      else if (frame.type !== "ack") record.events.push(data);
    };
  });
}

const url = settings.doors[0] ?? "";
assert.match(url, /^wss:/);
const tab = await openTab(WEB, { "/index.html": "<title>A plain WebSocket</title>" });
const talker = await tab.evaluateHandle(openPlainSocket, { url, token: settings.token });

const config = JSON.stringify({ doors: [url], token: settings.token });
const page = await openTab(WEB, { "/config.json": config });
await page.waitForSelector(".piece.me");
let steps = 0;
let playing: NodeJS.Timeout | undefined;
const play = () =>
  page.keyboard.press(["ArrowRight", "KeyS", "KeyA", "ArrowUp"][(steps++ >> 3) % 4] ?? "");

async function checkPage(): Promise<void> {
  await page.waitForSelector("#banner:empty", { state: "attached" });
  await page.fill("#line", "still here");
  await page.keyboard.press("Enter");
  await page.getByText(`${settings.name}: still here`).waitFor();
  const node = await talker.evaluate(({ record }) => record.node);
  await page.locator("#connection b", { hasText: node }).waitFor();
  assert.match((await page.textContent("#room b")) ?? "", /^n\d+$/);
  assert.deepEqual(
    [await page.textContent("#sockets"), await page.textContent("#faults")],
    ["1", "0"],
  );
  if (process.env.DECANT_SCREENSHOT) await page.screenshot({ path: process.env.DECANT_SCREENSHOT });
}

await obey({
  talk() {
    playing = setInterval(play, 100);
    return talker.evaluate(({ talk }) => talk());
  },
  async hush() {
    clearInterval(playing);
    await talker.evaluate(({ hush }) => hush());
    await tab.waitForFunction(({ isDone }) => isDone(), talker);
    await checkPage();
  },
  async report() {
    const record = JSON.parse(await talker.evaluate(({ record }) => JSON.stringify(record)));
    assert.deepEqual(record.events, ["open"]);
    return { ...record, handovers: 0, resumes: 0 };
  },
});
clearInterval(playing);
await browser.close();
