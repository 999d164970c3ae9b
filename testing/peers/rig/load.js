// The players, and the record of what each sent and got back. Times are in milliseconds.

import { setTimeout as sleep } from "node:timers/promises";

const TEXT = "x".repeat(64);

/** A player has one connection and one actor. The actor answers each message with how many it has run. */
export class Player {
  messages = [];
  connections = [];

  static async join(cluster, id, fields) {
    const player = Object.assign(new Player(), { id, ...fields });
    player.ask = await cluster.connect(player);
    await player.send();
    return player;
  }

  connected() {
    this.connections.push(performance.now());
  }

  /** A delay counts from when the message was due, however late it is sent. */
  async send(due = performance.now()) {
    const record = { due, sent: performance.now() };
    const seq = this.messages.push(record);
    record.count = await this.ask({ seq, text: TEXT });
    record.answered = performance.now();
  }
}

/** Sends at even gaps, whether or not answers come, until the returned function is called. */
export function play(players) {
  const start = performance.now();
  const schedules = players.map((player) => {
    const gap = 1000 / player.rate;
    // Multiples of the golden ratio spread the players evenly over the gap.
    return { player, gap, due: start + gap * ((player.id * 0.6180339887) % 1) };
  });
  const timer = setInterval(() => {
    const now = performance.now();
    for (const schedule of schedules) {
      for (; schedule.due <= now; schedule.due += schedule.gap) schedule.player.send(schedule.due);
    }
  }, 1);
  return () => clearInterval(timer);
}

/** Sends as fast as answers come, so that a JIT compiler has seen every step of a message many times. */
export async function hammer(players, messages) {
  const loop = async (player) => {
    while (messages-- > 0) await player.send();
  };
  await Promise.all(players.map(loop));
}

/** Has every player send once more, which shows whether its actor has kept all that it had answered. */
export async function sayGoodbye(players) {
  await Promise.race([Promise.all(players.map((player) => player.send())), sleep(30_000)]);
}
