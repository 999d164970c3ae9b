"""The nodes know the bucket by a name. The first of their two name servers falls silent, unless
silent=0, so a lookup takes 5 s. Then the bucket closes its connections, and a node dies."""

import socket
import time

from bucket import BUCKET, links
from common import arg, say, verdict, wait_for
from resolvers import FIRST, silent
from rig import ADD, Cluster

keys = range(30)
settings = BUCKET.replace("10.77.0.1", "bucket.test") + "protocol.sleep_after_ms=1000"
cluster = Cluster(4, settings, url="s3://bucket/game")
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
assert wait_for(lambda: sum(it["asleep"] for it in cluster.statuses()) == len(keys), 40)
if arg("silent", 1):
    silent.add(FIRST)
for link in list(links):
    link.shutdown(socket.SHUT_RDWR)
cluster.kill("n4")
began = time.time()
found = cluster.ask_all(keys, "read", patience=75, node="n1")
say(cluster.problems())
verdict(
    len(found) < len(keys),
    f"after {time.time() - began:.0f} s, {len(found)} of {len(keys)} actors have answered",
)
