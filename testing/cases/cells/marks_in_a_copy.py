"""A node is started on a copy of the store, and must leave that as it is. With copy=0 it gets the
true store."""

import os
import time

from common import DIR, arg, sh, verdict
from rig import Cluster

cluster = Cluster(4)
cluster.kill("n4")
time.sleep(5)
sh(f"cp -r {cluster.store} {DIR}/copy")
before = os.listdir(f"{DIR}/copy/_directory")
cluster.start("n4", url=f"file://{DIR}/copy" if arg("copy", 1) else None)
time.sleep(15)
assert "n4" in cluster.alive()
after = os.listdir(f"{DIR}/copy/_directory")
verdict(before != after, f"the copy's marks were {before}, and are {after}")
