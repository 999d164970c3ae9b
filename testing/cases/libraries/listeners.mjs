// listeners.mjs DOOR TOKEN…: a client for each token listens to room/1.
// A line on the standard input has it print each one's node, resumes, and longest silence.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [door, ...tokens] = process.argv.slice(2),
  library = `${process.env.PROJECT}/clients/typescript/`;
const WebSocket = createRequire(library)("ws"),
  { Client } = await import(`${library}dist/src/index.js`);
const players = await Promise.all(
  tokens.map(async (token, at) => {
    await new Promise((wake) => setTimeout(wake, 10 * at));
    const it = {
      longest: 0,
      client: await Client.connect({
        doors: [door],
        token,
        openSocket: (url) => new WebSocket(url),
      }),
    };
    it.hear = () =>
      ([it.longest, it.heard] = [
        Math.max(it.longest, Date.now() - (it.heard ?? Date.now())),
        Date.now(),
      ]);
    await it.client.subscribe("room/1", { onPush: it.hear });
    return it;
  }),
);
createInterface({ input: process.stdin }).on("line", () =>
  console.log(
    JSON.stringify(
      players.map(
        (it) => (it.hear(), [it.client.status.node, it.client.status.resumes, it.longest / 1000]),
      ),
    ),
  ),
);
