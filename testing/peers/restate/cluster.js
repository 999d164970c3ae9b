// A replicated Restate cluster, set up as its page "Highly-Available Clusters" says. Every node has every role.

import { setTimeout as sleep } from "node:timers/promises";
import { HttpClients } from "../rig/http.js";
import { command, SERVER_CORES, until } from "../rig/machines.js";
import { startStore } from "../rig/store.js";

// The programs themselves, since a signal would stop at the scripts that npm wraps around them.
const program = (name) =>
  `${import.meta.dirname}/../node_modules/@restatedev/${name}-linux-${process.arch}/bin/${name}`;

export const WARM_UP = { messages: 10_000, removals: 0 };

export async function start(machines, nodes) {
  const service = machines.add("service", "service");
  service.start("env", "RESTATE_LOGGING=WARN", process.execPath, `${import.meta.dirname}/service.js`);
  const store = await startStore(machines);
  const addresses = nodes.map((node) => `http://${node.address}:5122/`);
  const control = (...words) => command(program("restatectl"), "--yes", "--address", addresses[0], ...words);

  for (const [index, node] of nodes.entries()) {
    const settings = `
      cluster-name = "peers"
      node-name = "${node.name}"
      force-node-id = ${index + 1}
      advertised-address = "${addresses[index]}"
      auto-provision = false
      default-replication = 2
      disable-telemetry = true
      # Nobody will look into a finished call, so Restate need not keep its steps.
      default-journal-retention = "0s"
      # Five servers share the cores, and by default each starts a thread for every core.
      default-thread-pool-size = ${Math.ceil(SERVER_CORES / nodes.length)}
      listen-mode = "tcp"
      log-format = "compact"
      log-disable-ansi-codes = true
      metadata-client.addresses = ${JSON.stringify(addresses.slice(0, 3))}
      [worker.snapshots]
      destination = "s3://${store.bucket}/restate"
      snapshot-interval-num-records = 100000
      aws-region = "us-east-1"
      aws-endpoint-url = "${store.endpoint}"
      aws-allow-http = true
      aws-access-key-id = "${store.keyId}"
      aws-secret-access-key = "${store.secret}"`;
    node.start(program("restate-server"), "--config-file", node.write("restate.toml", settings));
  }
  // `provision` exits with 0 even if it reached no node.
  await until("provisioning", () => control("provision").then(() => control("nodes", "list")));
  await until("the service's registration", async () => {
    const body = JSON.stringify({ uri: `http://${service.address}:9080` });
    const headers = { "content-type": "application/json" };
    return (await fetch(`http://${nodes[0].address}:9070/deployments`, { method: "POST", headers, body })).ok;
  });

  return {
    access: nodes.map((node) => node.address),
    watchKillMs: 10_000,

    /** The steps of "Removing Nodes & Shrinking Clusters" on that page. */
    async remove(node) {
      const id = node.name.toUpperCase();
      await control("nodes", "set-storage-state", "--nodes", id, "--storage-state", "read-only");
      await control("nodes", "set-worker-state", "--nodes", id, "--worker-state", "draining");
      await control("metadata-server", "remove-node", id);
      const isAbsentFrom = async (...list) => !new RegExp(`\\b${id}\\b`).test(await control(...list));
      await until("the partitions to leave", () => isAbsentFrom("partitions", "list"), 1000);
      await until("the logs to leave", () => isAbsentFrom("logs", "list"), 1000);
      await until("the old logs to be trimmed", async () => {
        await control("snapshots", "create", "--trim-log");
        await sleep(2000);
        return isAbsentFrom("logs", "describe");
      });
      await node.stop("SIGTERM");
      await until("the node's entry to go", () => control("nodes", "remove", "--nodes", id));
    },
  };
}

export function clientsOf(addresses) {
  return HttpClients.of(addresses, 8080, ({ id }, { seq }) => ({
    path: `/restate/call/counter/${id}/add`,
    headers: { "idempotency-key": `${id}-${seq}` },
  }));
}
