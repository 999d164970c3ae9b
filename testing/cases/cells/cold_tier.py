"""The bucket needs 5 s for its older objects, as a cold tier does, and answers the others at once.
Players wake newer sleepers meanwhile, unless busy=0."""

import threading
import time

from bucket import Bucket, on_bucket, stored
from common import arg, say, verdict, wait_for
from rig import ADD

cold = range(30)
warm = [f"warm{n}" for n in range(1600)]
cluster = on_bucket(3, "protocol.sleep_after_ms=1000\nprotocol.garbage_interval_ms=3600000")


def rest(count):
    assert wait_for(lambda: sum(it["asleep"] for it in cluster.statuses()) == count, 40)


assert len(cluster.ask_all(cold, "add", ADD | {"bytes": 100_000})) == 30
rest(30)
old = set(stored)
for first in range(0, len(warm), 200):
    cluster.ask_all(warm[first : first + 200], "add", ADD)
rest(1630)
Bucket.fault = lambda self, kind: (
    kind == "get" and self.key() in old and time.sleep(arg("seconds", 5))
)


def play():
    while warm:
        cluster.ask_all([warm.pop() for _ in range(4)], "read")
        time.sleep(0.1)


if arg("busy", 1):
    threading.Thread(target=play, daemon=True).start()
began = time.time()
found = cluster.ask_all(cold, "read", patience=38)
say(cluster.problems())
verdict(
    len(found) < 30,
    f"after {time.time() - began:.0f} s, {len(found)} of 30 sleepers in slow objects have answered",
)
