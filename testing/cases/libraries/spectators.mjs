// The spectators of spectators.py. The first token is the referee's.
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const [sort, url, slowUrl, tokens, ...numbers] = process.argv.slice(2),
  library = `${process.env.PROJECT}/clients/typescript/`;
const [bytes, cells, seconds] = numbers.map(Number),
  [first, ...others] = tokens.split(",");
const WebSocket = createRequire(library)("ws");
const { Client } = await import(`${library}dist/src/index.js`),
  { actors } = await import(`${process.env.PROJECT}/target/cases/types.mjs`);
const referee = await (
  await Client.connect({ doors: [url], token: first, openSocket: (to) => new WebSocket(to) })
).join(actors.land("1"));
(await referee.ask("make", { bytes }), await referee.ask("erode", { cells }));

const began = performance.now(),
  crowd = others.map((token) => ({ token, views: 0, closes: 0 }));
let reason = "",
  firstClose;
const closed = (me) => (me.closes++, (firstClose ??= (performance.now() - began) / 1000));
for (const me of crowd) {
  if (sort === "plain") {
    const socket = new WebSocket(slowUrl);
    socket.onopen = () =>
      [
        { type: "hello", token: me.token },
        { type: "join", actor: "land/1" },
        { type: "watch" },
      ].forEach((it) => socket.send(JSON.stringify(it)));
    socket.onmessage = ({ data }) => {
      const frame = JSON.parse(data);
      me.views += frame.type === "view";
      reason = frame.reason ?? reason;
    };
    ((socket.onerror = () => {}), (socket.onclose = () => closed(me)));
  } else {
    const onStatus = ({ resumes }) => resumes > me.closes && closed(me);
    const client = await Client.connect({
      doors: [slowUrl],
      token: me.token,
      openSocket: () => new WebSocket(slowUrl),
      onStatus,
    });
    await client.join(actors.land("1"), { onView: () => me.views++, onStale: () => me.views++ });
  }
}
const count = (test) => crowd.filter(test).length;
for (let second = 0; second < seconds && (cells > 0 || count((it) => !it.views)); second++)
  await sleep(1000);
console.log(
  `in ${((performance.now() - began) / 1000).toFixed(0)} s ${count((it) => it.closes)} of ${crowd.length} spectators were closed, ${crowd.reduce((sum, it) => sum + it.closes, 0)} times in all, first after ${firstClose?.toFixed(0) ?? "-"} s; ${count((it) => !it.views)} have no view. ${reason}`,
);
process.exit(count((it) => it.closes || !it.views) ? 10 : 0);
