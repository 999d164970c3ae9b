// The S3 server in which Decant and Restate keep their snapshots: SeaweedFS, as in the lab.

import { randomInt } from "node:crypto";
import fs from "node:fs";
import { command, REPOSITORY, until } from "./machines.js";

export async function startStore(machines) {
  const machine = machines.add("store", "store");
  const store = { endpoint: `http://${machine.address}:8333`, bucket: "peers", keyId: "peers", secret: "peers-secret" };
  // Its parts talk through files in /tmp that are named after these ports, so no other server may have them.
  const first = 4 * randomInt(3000, 7000);
  const ports = ["s3", "filer", "volume", "master"].map((part, nth) => [part, first + nth]);
  machine.start(
    ...["env", `AWS_ACCESS_KEY_ID=${store.keyId}`, `AWS_SECRET_ACCESS_KEY=${store.secret}`],
    ...[`${REPOSITORY}/target/tools/bin/weed`, "-logtostderr", "server", "-s3", "-dir=.", `-ip=${machine.address}`],
    ...["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=100"],
    ...["-s3.port.iceberg=0", "-s3.port.lance=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"],
    ...ports.map(([part, port]) => `-${part}.port.grpc=${port}`),
  );
  process.on("exit", () => {
    for (const [part, port] of ports) fs.rmSync(`/tmp/seaweedfs-${part}-grpc-${port}.sock`, { force: true });
  });
  // The first write makes the bucket.
  const signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", `${store.keyId}:${store.secret}`];
  const write = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", "PUT", "-d", "probe"];
  const url = `${store.endpoint}/${store.bucket}/probe`;
  await until("the object store", () => command("curl", "-sSf", "--noproxy", "*", ...signed, ...write, url));
  return store;
}
