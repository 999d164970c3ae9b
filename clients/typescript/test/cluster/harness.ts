// What the programs in this folder share. `testing/e2e/tests/clients` starts them.

import { createInterface } from "node:readline";
import WebSocket from "ws";
import type { Config } from "../../src/index.js";

export const settings: {
  name: string;
  doors: string[];
  token: string;
  /** The same, but it expires 10 s after the program's start. */
  briefToken: string;
  ca: string;
  certificate: string;
} = JSON.parse(process.env.DECANT_TEST_SETTINGS ?? "");

export const config: Config = {
  doors: settings.doors,
  token: settings.token,
  openSocket: (url) => new WebSocket(url, { ca: settings.ca }),
};

export type Lobby = {
  messages: { say(body: { text: string }): { node: string } };
  pushes: { said: { from: string; text: string }; waiting: { players: string[] } };
};

/** See `Order` and `Report` in `testing/e2e/tests/clients/talk.rs`. */
export interface Talker {
  talk(): unknown;
  hush(): Promise<unknown>;
  report(): object | Promise<object>;
}

/** Answers each order with a report, until the input ends. */
export async function obey(talker: Talker): Promise<void> {
  for await (const order of createInterface({ input: process.stdin })) {
    if (order === "Talk") await talker.talk();
    if (order === "Hush") await talker.hush();
    console.log(JSON.stringify({ name: settings.name, ...(await talker.report()) }));
  }
}
