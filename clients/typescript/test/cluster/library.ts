// A talker on the TypeScript client, for Node and for the browser.

import { Client, type Config } from "../../src/index.js";
import type { Lobby, Talker } from "./harness.js";

export async function startTalker(config: Config, actor = "lobby/main"): Promise<Talker> {
  const record = { said: 0, heard: [] as string[][], answered: [] as number[] };
  const rewinds: { ran: number; heard: number }[] = [];
  const asks: Promise<unknown>[] = [];
  let timer: ReturnType<typeof setInterval> | undefined;

  const client = await Client.connect(config);
  const lobby = await client.subscribe<Lobby>(actor, {
    onPush(push) {
      if (push.name === "said") record.heard.push([push.body.from, push.body.text]);
    },
    onRewound: (ran) => rewinds.push({ ran, heard: record.heard.length }),
  });

  function say(): void {
    const number = ++record.said;
    const line = { text: String(number) };
    if (number % 2 === 0) lobby.tell("say", line);
    else asks.push(lobby.ask("say", line).then(() => record.answered.push(number)));
  }

  return {
    talk: () => (timer = setInterval(say, 5)),
    async hush() {
      clearInterval(timer);
      await Promise.all([lobby.flush(), ...asks]);
    },
    report: () => ({ ...record, rewinds, ...client.status }),
  };
}
