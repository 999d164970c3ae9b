"""In an outage of the store, `new` nodes are added that have a stale copy of it. The three old
nodes stay active throughout. Ids are random, so the old nodes are first restarted until theirs are
high. outage=0 leaves the outage out."""

import glob
import os
import time

from common import DIR, arg, say, sh, verdict
from rig import ADD, Cluster

cluster = Cluster(3, "protocol.sleep_after_ms=1000\nprotocol.session_timeout_ms=4000")
keys = range(200)
copy = f"{DIR}/copy"
old = list(cluster.names)
new = [f"n{11 + n}" for n in range(arg("new", 8))]
for node in old * 40:
    if cluster.status(node)["id"] < "d":
        cluster.kill(node)
        cluster.start(node)
        assert cluster.settle()
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
time.sleep(5)
cluster.pause(*old)
sh(f"cp -a {cluster.store} {copy}")
cluster.resume(*old)


def in_copy():
    return set(glob.glob(f"{copy}/cluster-*/snapshots/*"))


copied = in_copy()
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
time.sleep(20)
if arg("outage", 1):
    os.rename(cluster.store, f"{cluster.store}-away")
    time.sleep(8)
cluster.start(*new, url=f"file://{copy}")
time.sleep(20)
if arg("outage", 1):
    os.rename(f"{cluster.store}-away", cluster.store)
time.sleep(35)
found = cluster.ask_all(keys, "read", patience=15)
problems = cluster.problems()
say(cluster.cli("status")[1][:1500])
refused = [
    node
    for node in old + new
    if any(it.startswith(f"{node}: its object store is not") for it in problems)
]
verdict(
    in_copy() - copied or len(found) < len(keys),
    f"{len(in_copy() - copied)} objects went into the copy, {len(keys) - len(found)} of "
    f"{len(keys)} actors don't answer, and these nodes call their store wrong: {' '.join(refused)}",
)
