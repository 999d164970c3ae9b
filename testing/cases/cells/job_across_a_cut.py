"""A job is started while two nodes have lost only each other. With cut=0 they haven't."""

import json
import time

from common import arg, separate, verdict, wait_for
from rig import ADD, Cluster

cluster = Cluster(3)
keys = range(100)
assert len(cluster.ask_all(keys, "add", ADD)) == 100
if arg("cut", 1):
    separate(["n2"], ["n3"])
time.sleep(5)
assert cluster.cli("job", "start", "all", "cell", "add", json.dumps(ADD), "--no-wait")[0] == 0
wait_for(lambda: "100 done" in cluster.cli("job", "list")[1], 30, 1)
totals = [it["adds"] for it in cluster.ask_all(keys, "read", node="n1").values()]
verdict(totals != [2] * 100, f"{totals.count(1)} of 100 actors lack the job's message")
