// Pekko Cluster Sharding with event-sourced entities on one PostgreSQL, which syncs every commit.

import fs from "node:fs";
import { HttpClients } from "../rig/http.js";
import { command, SERVER_CORES, until } from "../rig/machines.js";

const BUILD = `${import.meta.dirname}/target`;
const AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"];

/** A JVM is slow until it has compiled the code for a message, and for a handoff. */
export const WARM_UP = { messages: 400_000, removals: 1 };

export async function start(machines, nodes) {
  const database = await startPostgres(machines);
  for (const node of nodes) {
    node.start(
      ...["env", `ADDRESS=${node.address}`, `SEED=${nodes[0].address}`, `NODES=${nodes.length}`],
      ...[`DATABASE=${database.address}`, `THREADS=${Math.max(2, Math.ceil(SERVER_CORES / 4))}`],
      ...["java", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-Xlog:gc"],
      ...["-cp", `${BUILD}/classes:${BUILD}/dependency/*`, "Node"],
    );
  }
  // Shards go to the nodes that have registered, so the first player must wait for them all.
  const isUp = (node) => fs.readFileSync(node.log, "utf8").includes("Node is up");
  await until("the nodes to join", () => nodes.every(isUp));

  return {
    access: nodes.map((node) => node.address),
    watchKillMs: 25_000,

    /** SIGTERM runs Pekko's coordinated shutdown, which hands the shards off and leaves the cluster. */
    remove: (node) => node.stop("SIGTERM"),
  };
}

export function clientsOf(addresses) {
  return HttpClients.of(addresses, 8080, ({ id, role }) => ({ path: `/${role === "warmer" ? "warm-up-" : ""}${id}` }));
}

async function startPostgres(machines) {
  const machine = machines.add("postgres", "postgres");
  const programs = `/usr/lib/postgresql/${fs.readdirSync("/usr/lib/postgresql").at(-1)}/bin`;
  await command("chown", "postgres", machine.disk);
  await command(...AS_POSTGRES, `${programs}/initdb`, "--no-sync", machine.disk);
  machine.write("pg_hba.conf", "host all all 10.77.0.0/16 trust");
  machine.start(
    ...[...AS_POSTGRES, `${programs}/postgres`, "-D", machine.disk, "-h", machine.address, "-k", ""],
    ...["--max_connections=200", "--shared_buffers=1GB"],
  );
  const schema = await command(
    ...["unzip", "-p", `${BUILD}/dependency/pekko-persistence-jdbc*.jar`, "schema/postgres/postgres-create-schema.sql"],
  );
  const file = machine.write("schema.sql", schema);
  await until("PostgreSQL", () => command(`${programs}/psql`, "-h", machine.address, "-U", "postgres", "-f", file));
  return machine;
}
