"""The store's folder has so many `objects`, and lists 2,000 in a second at most."""

import glob
import os
import time
from pathlib import Path

from common import DIR, arg, verdict, wait_for
from rig import ADD, Cluster

cluster = Cluster(4, "protocol.sleep_after_ms=1000", start=False)
keys = range(600)
for node in cluster.names:
    cluster.preload(node, "stat")
cluster.start_all()
cluster.ask_all(keys, "add", ADD)
assert wait_for(lambda: sum(it["asleep"] for it in cluster.statuses()) == 600, 60)
[folder] = glob.glob(f"{cluster.store}/cluster-*/snapshots")
Path(f"{DIR}/garbage").touch()
for n in range(arg("objects", 16_000)):
    os.link(f"{DIR}/garbage", f"{folder}/00000000000000ff-1700000000-{n}-1")
alarms = []
longest = 0
for second in range(40):
    began = time.time()
    woken = cluster.ask_all(keys[second * 15 :][:15], "add", ADD)
    assert [it["adds"] for it in woken.values()] == [2] * 15
    longest = max(longest, time.time() - began)
    alarms += [
        it
        for it in cluster.problems()
        if "requests to the object store fail" in it and "no answer for" in it
    ][:1]
    time.sleep(1)
verdict(
    alarms,
    f"all 600 sleepers woke within {longest:.2f} s; in {len(alarms)} of 40 looks, status said that "
    f"the store fails: {alarms[-1:]}",
)
