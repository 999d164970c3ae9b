"""The wall clocks of so many `wrong` machines of five jump an hour ahead, while timers of half an
hour wait."""

import time

from common import arg, verdict
from rig import ADD, Cluster

cluster = Cluster(5, start=False)
keys = range(50)
for node in cluster.names:
    cluster.shift_clock(node, 0)
cluster.start_all()
cluster.ask_all(keys, "add", ADD | {"timer_ms": 1_800_000})
for node in cluster.names[: arg("wrong", 3)]:
    cluster.shift_clock(node, 3_600_000)
time.sleep(20)
found = cluster.ask_all(keys, "read")
assert len(found) == len(keys)
fired = sum(it["fired"] for it in found.values())
verdict(fired, f"{fired} of 50 timers of half an hour fired within 20 s")
