"""All machines lose power, and each comes back without the file of its log that it wrote last. With
lost=0 they keep it."""

import os
import shutil
import time
from pathlib import Path

from common import DIR, arg, verdict
from rig import ADD, Cluster

cluster = Cluster(3)
keys = range(100)
cluster.ask_all(keys, "add", ADD)
time.sleep(6)


# Without the store there is no checkpoint, so the logs grow over several files.
os.rename(cluster.store, f"{cluster.store}-away")
for _ in range(30):
    acknowledged = cluster.ask_all(keys, "add", ADD | {"bytes": 20_000})
cluster.ask_all(["0"], "add", ADD | {"to": ["last-turn"]})
cluster.lose_power(*cluster.names)
shutil.rmtree(cluster.store, ignore_errors=True)
os.rename(f"{cluster.store}-away", cluster.store)
for node in cluster.names * arg("lost", 1):
    for file in Path(f"{DIR}/{node}").rglob("log-*"):
        if b"last-turn" in file.read_bytes():
            file.unlink()
cluster.start(*cluster.names)
cluster.settle(20)
assert len(cluster.statuses()) == 3
found = cluster.ask_all(keys, "read", patience=10, node="n1")
behind = sum(it["adds"] < acknowledged[key]["adds"] for key, it in found.items())
verdict(
    behind,
    f"{behind} of 100 actors lack acknowledged turns, and {100 - len(found)} have stopped; status "
    f"has {len(cluster.problems())} problems",
)
