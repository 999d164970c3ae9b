// The virtual object that Restate calls. It counts its messages and keeps the last one's text.

import cluster from "node:cluster";
import os from "node:os";
import * as restate from "@restatedev/restate-sdk";

const PROCESSES = Math.ceil(os.availableParallelism() / 3);

const counter = restate.object({
  name: "counter",
  handlers: {
    async add(context, { text }) {
      const count = ((await context.get("state"))?.count ?? 0) + 1;
      context.set("state", { count, text });
      return count;
    },
  },
});

if (cluster.isPrimary) for (let started = 0; started < PROCESSES; started++) cluster.fork();
else restate.serve({ services: [counter], port: 9080 });
