"""The first of two name servers falls silent, unless silent=0, so a lookup takes 5 s.
what=new: a new node starts, and knows the bucket by a name.
what=provider: the nodes keep asking an identity provider, which only counts their connections.
what=backup: 30 actors are backed up to that bucket."""

import select
import socket
import time

from bucket import BUCKET
from common import arg, verdict, wait_for
from resolvers import FIRST, silent
from rig import ADD, Cluster

what, keys = arg("what", "new"), range(30)
if what == "provider":
    cluster = Cluster(4, 'oidc=[{issuer="https://login.test:8443", audience="game", actors=["*"]}]')
else:
    cluster = Cluster(4, BUCKET.replace("10.77.0.1", "bucket.test"), url="s3://bucket/game")
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
if arg("silent", 1):
    silent.add(FIRST)
began = time.time()
if what == "provider":
    time.sleep(1)
    provider = socket.create_server(("10.77.0.1", 8443))
    asked, _, _ = select.select([provider], [], [], 30)
    verdict(not asked, f"in {time.time() - began:.0f} s the provider was asked: {bool(asked)}")
elif what == "backup":
    assert cluster.cli("backup", "s3://bucket/backup")[0] == 0
    verdict(time.time() - began > 20, f"the backup took {time.time() - began:.0f} s")
else:
    cluster.start("n5")
    wait_for(lambda: "n5" not in cluster.alive() or cluster.status("n5").get("ready"), 60)
    is_ready = cluster.status("n5").get("ready")
    verdict(not is_ready, f"after {time.time() - began:.0f} s the new node is ready: {is_ready}")
