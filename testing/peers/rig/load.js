// The players, and the record of what each sent and got back. Times are in milliseconds.

import { setTimeout as sleep } from "node:timers/promises";

const TEXT = "x".repeat(64);

/** The machine's steady clock, which is the same in every process. */
export const now = () => Number(process.hrtime.bigint()) / 1e6;

/** A player has one connection and one actor. The actor answers each message with how many it has run. */
export class Player {
  messages = [];
  connections = [];

  static async join(clients, id, role) {
    const player = Object.assign(new Player(), { id, role });
    player.ask = await clients.connect(player);
    await player.send();
    return player;
  }

  connected() {
    this.connections.push(now());
  }

  /** A delay counts from when the message was due, however late it is sent. */
  async send(due = now()) {
    const record = { due, sent: now() };
    const seq = this.messages.push(record);
    record.count = await this.ask({ seq, text: TEXT });
    record.answered = now();
  }
}

/** Sends at even gaps, whether or not answers come, until the returned function is called. */
export function play(players, start, rates) {
  const schedules = players.map((player) => {
    const gap = 1000 / rates[player.role];
    // Multiples of the golden ratio spread the players evenly over the gap.
    return { player, gap, due: start + gap * ((player.id * 0.6180339887) % 1) };
  });
  const timer = setInterval(() => {
    const time = now();
    for (const schedule of schedules) {
      for (; schedule.due <= time; schedule.due += schedule.gap) schedule.player.send(schedule.due);
    }
  }, 1);
  return () => clearInterval(timer);
}

/** Each player sends as fast as its answers come, for as long as `goesOn` says. */
export async function hammer(players, goesOn) {
  const loop = async (player) => {
    while (goesOn(now())) await player.send();
  };
  await Promise.all(players.map(loop));
}

/** Has every player send once more, which shows whether its actor has kept all that it had answered. */
export async function sayGoodbye(players) {
  await Promise.race([Promise.all(players.map((player) => player.send())), sleep(30_000)]);
}
