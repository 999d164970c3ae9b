// The players' client for Pekko and Restate: one kept-alive HTTP connection each, and retries.

import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { until } from "./machines.js";

const RETRY_MS = 50;

export class HttpClients {
  #nodes;

  /** Waits until every node listens. */
  static async of(addresses, port, request) {
    for (const address of addresses) {
      await until(`${address} to listen`, async () => {
        const socket = net.connect(port, address);
        await once(socket, "connect");
        socket.end();
      });
    }
    return new HttpClients(addresses, port, request);
  }

  /** `request` gives the path and headers of a player's message. */
  constructor(addresses, port, request) {
    this.#nodes = addresses;
    Object.assign(this, { port, request });
  }

  /** Sends no further request to a node, as a load balancer would before the node's removal. */
  avoid(address) {
    this.#nodes = this.#nodes.filter((other) => other !== address);
  }

  /**
   * Returns a player's `ask`. Neither peer orders requests that overlap, so a message waits for the answer to the one
   * before it, and that wait is part of its delay.
   */
  connect(player) {
    const agent = new http.Agent({ keepAlive: true, maxSockets: 1 });
    let node;
    const send = async (message) => {
      for (let attempt = 0; ; attempt++) {
        if (attempt > 0 || !this.#nodes.includes(node)) node = this.#pick(player.id + attempt);
        try {
          return await post({ agent, host: node, port: this.port, ...this.request(player, message) }, message, player);
        } catch (error) {
          if (error.code === "ECONNREFUSED") this.avoid(node);
          await sleep(RETRY_MS);
        }
      }
    };
    let previous = Promise.resolve();
    return (message) => (previous = previous.then(() => send(message)));
  }

  #pick(number) {
    return this.#nodes[number % this.#nodes.length];
  }
}

function post(options, message, player) {
  return new Promise((resolve, reject) => {
    const request = http.request({ method: "POST", ...options }, (response) => {
      let body = "";
      response.on("data", (chunk) => (body += chunk)).on("error", reject);
      response.on("end", () => (response.statusCode === 200 ? resolve(Number(body)) : reject(new Error(body))));
    });
    request.on("socket", () => request.reusedSocket || player.connected());
    request.on("error", reject).setHeader("content-type", "application/json").end(JSON.stringify(message));
  });
}
