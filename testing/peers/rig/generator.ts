// A process that plays a share of the players and keeps their records: `generator.ts SYSTEM NTH OF`.
// It carries out the orders of generators.ts, and answers each when it is done.

import { errors, sample, timeline } from "./figures.js";
import { hammer, play, Player, sayGoodbye } from "./load.js";

export type Span = { from: number; to: number };
export type Role = "warmer" | "probe" | "other";
export type Orders = typeof orders;

const [system, nth, of] = [process.argv[2], Number(process.argv[3]), Number(process.argv[4])];
const { clientsOf } = await import(`../${system}/cluster.js`);
let clients: { connect(player: Player): unknown; avoid(address: string): void };
let stopPlaying = () => {};
const players: Record<Role, Player[]> = { warmer: [], probe: [], other: [] };
const timed = () => [...players.probe, ...players.other];

const orders = {
  async reach(access: unknown) {
    clients = await clientsOf(access, nth);
  },

  /** Players join ten at a time, so that no queue of connections overflows. */
  async join(role: Role, firstId: number, count: number) {
    const share = (generator: number) => firstId + Math.floor((count * generator) / of);
    let id = share(nth);
    const joinInTurn = async () => {
      while (id < share(nth + 1)) players[role].push(await Player.join(clients, id++, role));
    };
    await Promise.all(Array.from({ length: 10 }, joinInTurn));
  },

  async warm(messages: number) {
    let left = messages / of;
    await hammer(players.warmer, () => left-- > 0);
  },

  flatOut: (to: number) => hammer(timed(), (now: number) => now < to),

  /** `rates` has the messages a second of one player. */
  play(start: number, rates: { probe: number; other: number }) {
    stopPlaying = play(timed(), start, rates);
  },

  async stop() {
    stopPlaying();
    await sayGoodbye(timed());
  },

  sample: (span: Span) => sample(timed(), span),
  timeline: (span: Span) => timeline(timed(), span),
  errors: () => errors(Object.values(players).flat()),
  cpuSeconds: () => (process.cpuUsage().user + process.cpuUsage().system) / 1e6,
  avoid: (address: string) => clients.avoid(address),
};

process.on("message", async ([id, order, args]: [number, keyof Orders, unknown[]]) => {
  process.send?.([id, await Reflect.apply(orders[order], orders, args)]);
});
