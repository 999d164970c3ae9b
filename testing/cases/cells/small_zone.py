"""Two zones run, and the first node of the third starts. With zone=1 it joins one of the two
instead. way=rate has 48 busy nodes on equal disks of 100 MB/s. way=room has 24 on equal disks of
400 MB, and then an outage of the store."""

import os
import time

from common import DIR, arg, say, sh, verdict
from rig import Cluster, Load

IS_RATE = arg("way", "rate") == "rate"
cluster = Cluster(0, "protocol.garbage_interval_ms=4000", zones=3, start=False)
cluster.names = [f"n{n}" for n in range(1, 100) if n % 3][: 48 if IS_RATE else 24]
NEW = f"n{201 + arg('zone', 0)}"
for node in cluster.names + [NEW]:
    if IS_RATE:
        cluster.disk(node, mb_per_s=100)
    else:
        cluster.disk(node)
        sh(f"mkdir {DIR}/{node}; mount -t tmpfs -o size=400m,mode=700 none {DIR}/{node}")
cluster.start(*cluster.names)
assert cluster.settle()
load = Load(cluster, 10 * len(cluster.names), 500_000 if IS_RATE else 30_000, 0.01, letters=False)
assert load.all_answer(30)
time.sleep(3)
assert not [it for it in cluster.problems() if "disk" in it]
cluster.start(NEW)
kept = 0
if not IS_RATE:
    assert cluster.settle()
    os.rename(cluster.store, f"{cluster.store}-away")
for _ in range(40 if IS_RATE else 120):
    time.sleep(0.25)
    kept = max(kept, sum(NEW in it["replicas"] for it in cluster.api("cluster").get("members", [])))
problems = [it for it in cluster.problems() if "disk" in it]
silent = len(load.silent(10))
say(*problems[:3], sep="\n")
others = sum(map(cluster.written_mb, cluster.names)) // len(cluster.names)
has_failed = any("disk failed" in it for it in problems)
verdict(
    has_failed or silent or load.wrong,
    f"the new node was given {kept} of {len(cluster.names) + 1} logs, and {'calls its sound disk failed' if has_failed else 'runs'}; "
    f"{silent} of {load.cells} actors have stopped, and the other disks have written {others} MB "
    "each",
)
