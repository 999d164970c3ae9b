"""All disks come back from snapshots that were taken a moment before the nodes died. With old=0 the
disks stay as they are."""

import glob
import os
import shutil
import time

from common import DIR, arg, sh, verdict, wait_for
from rig import ADD, Cluster

cluster = Cluster(4)
keys = range(100)
time.sleep(6)


def objects():
    return set(glob.glob(f"{cluster.store}/cluster-*/snapshots/*"))


before = objects()
cluster.ask_all(keys, "add", ADD)
assert wait_for(lambda: objects() - before, 60, 0.05)
time.sleep(0.5)
began = time.time()
for node in cluster.names:
    sh(f"cp -a --sparse=always {DIR}/{node} {DIR}/{node}-old")
acknowledged = cluster.ask_all(keys, "add", ADD)
cluster.lose_power(*cluster.names)
age = time.time() - began
assert [it["adds"] for it in acknowledged.values()] == [2] * 100
for node in cluster.names * arg("old", 1):
    shutil.rmtree(f"{DIR}/{node}")
    os.rename(f"{DIR}/{node}-old", f"{DIR}/{node}")
cluster.start(*cluster.names)
cluster.settle(15)
assert len(cluster.statuses()) == 4
totals = [it["adds"] for it in cluster.ask_all(keys, "read", patience=5, node="n1").values()]
verdict(
    set(totals) - {2},
    f"the snapshots were {age:.2f} s old; of 100 counters at 2, {totals.count(2)} are right, "
    f"{totals.count(1)} went back to 1, and {100 - len(totals)} have stopped; status has "
    f"{len(cluster.problems())} problems",
)
