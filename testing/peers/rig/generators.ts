// The processes that play the players. One alone would be slower than the cluster that it loads.

import { type ChildProcess, fork } from "node:child_process";
import type { Orders } from "./generator.ts";

type Answer<Order extends keyof Orders> = Awaited<ReturnType<Orders[Order]>>;

export class Generators {
  #children: ChildProcess[];
  #answers = new Map<number, (answer: never) => void>();
  #lastId = 0;

  constructor(system: string, count: number) {
    this.#children = Array.from({ length: count }, (_, nth) =>
      fork(`${import.meta.dirname}/generator.ts`, [system, `${nth}`, `${count}`], { serialization: "advanced" })
        .on("message", ([id, answer]: [number, never]) => {
          this.#answers.get(id)?.(answer);
          this.#answers.delete(id);
        })
        .on("exit", (code) => {
          throw new Error(`a generator exited with ${code}`);
        }),
    );
  }

  /** Gives an order to every generator, and returns their answers. */
  all<Order extends keyof Orders>(order: Order, ...args: Parameters<Orders[Order]>): Promise<Answer<Order>[]> {
    const give = (child: ChildProcess) =>
      new Promise<Answer<Order>>((resolve) => {
        this.#answers.set(++this.#lastId, resolve);
        child.send([this.#lastId, order, args]);
      });
    return Promise.all(this.#children.map(give));
  }
}
