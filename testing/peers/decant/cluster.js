// Decant with doors, three members of etcd and an S3 server. Its protocol's settings are the defaults.

import WebSocket from "ws";
import { Client } from "../../../clients/typescript/dist/src/index.js";
import { command, REPOSITORY, until } from "../rig/machines.js";
import { startStore } from "../rig/store.js";

const PROGRAMS = `${REPOSITORY}/target/release`;

export const WARM_UP = { messages: 100_000, removals: 0 };

export async function start(machines, nodes) {
  const credentials = `${machines.disks}/credentials`;
  Object.assign(process.env, {
    DECANT_ADMIN: `${nodes[0].address}:7480`,
    DECANT_CREDENTIALS: credentials,
    DECANT_NO_TLS: "1",
  });
  const decant = (...words) => command(`${PROGRAMS}/decant`, ...words);
  await decant("credentials", credentials);
  const etcd = startEtcd(machines);
  const store = await startStore(machines);
  const doors = Array.from({ length: 4 * nodes.length }, (_, index) => `10.77.128.${index + 1}`);
  for (const node of nodes) {
    const settings = `
      name = "${node.name}"
      data_dir = "data"
      tls = false
      credentials.dir = "${credentials}"
      peers.listen = "${node.address}:7400"
      clients.listen = "${node.address}:7442"
      admin.listen = "${node.address}:7480"
      doors = { addresses = ${JSON.stringify(doors)}, port = 7443, interface = "eth0" }
      directory.etcd = ${JSON.stringify(etcd)}
      snapshots.url = "s3://${store.bucket}/decant"
      snapshots.endpoint = "${store.endpoint}"
      snapshots.access_key_id = "${store.keyId}"
      snapshots.secret_access_key_file = "${node.write("store.key", store.secret)}"`;
    node.start(`${PROGRAMS}/peers-game`, "--config", node.write("node.toml", settings));
  }
  await until("the nodes", async () => {
    const answers = await Promise.all(nodes.map((node) => fetch(`http://${node.address}:7480/readyz`)));
    return answers.every((answer) => answer.ok) && decant("status");
  });

  return {
    access: { credentials, doors },
    watchKillMs: 10_000,

    async remove(node) {
      await decant("drain", node.name);
      await node.stop("SIGKILL");
    },
  };
}

export async function clientsOf({ credentials, doors }, generator) {
  // A subject may have only so many connections, so each generator is one of its own.
  const grant = [`players-${generator}`, "counter/*", "--backend", "--credentials", credentials];
  const token = (await command(`${PROGRAMS}/decant`, "token", ...grant)).trim();
  return {
    async connect(player) {
      const client = await Client.connect({
        doors: [`ws://${doors[player.id % doors.length]}:7443`],
        token,
        openSocket: (url) => new WebSocket(url).on("open", () => player.connected()),
      });
      const actor = await client.join(`counter/${player.id}`);
      return (message) => actor.ask("add", message);
    },

    /** A node's doors leave it with their connections, so players avoid nothing. */
    avoid() {},
  };
}

function startEtcd(machines) {
  const members = ["etcd1", "etcd2", "etcd3"].map((name) => machines.add(name, "etcd"));
  const cluster = members.map(({ name, address }) => `${name}=http://${address}:2380`);
  return members.map((member) => {
    const [clients, peers] = [2379, 2380].map((port) => `http://${member.address}:${port}`);
    member.start(
      ...["etcd", `--name=${member.name}`, `--initial-cluster=${cluster}`],
      ...[`--listen-client-urls=${clients}`, `--advertise-client-urls=${clients}`],
      ...[`--listen-peer-urls=${peers}`, `--initial-advertise-peer-urls=${peers}`],
    );
    return clients;
  });
}
