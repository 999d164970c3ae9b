"""Two nodes wait for a third, with empty disks. They get SIGTERM, after etcd has stopped unless
outage=0."""

import signal
import time

from common import arg, verdict, wait_for
from rig import Cluster, etcd

cluster = Cluster(2, "stop_within_ms=20000", start=False)
cluster.start(*cluster.names)
time.sleep(4)
if arg("outage", 1):
    etcd.kill()
began = time.time()
cluster.signal(signal.SIGTERM, *cluster.names)
wait_for(lambda: not cluster.alive(), 40)
codes = [it.poll() for it in cluster.nodes.values()]
verdict(codes != [0, 0], f"they ended with {codes} after {time.time() - began:.1f} s")
