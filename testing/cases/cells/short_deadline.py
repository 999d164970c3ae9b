"""A node with a plain client is drained within 6 s, while another connection says nothing.
With stranger=0 there is none."""

import socket
import threading
import time

from common import Socket, arg, ip, verdict, wait_for
from rig import Cluster

cluster = Cluster(4)
plain = Socket(ip("n1"), "plain")
# It answers pings, so it stays until the last call.
threading.Thread(target=plain.receive, args=(time.time() + 30,), daemon=True).start()
strangers = [socket.create_connection((ip("n1"), 7442)) for _ in range(arg("stranger", 1))]
assert cluster.api("nodes/n1/drain", {"within_ms": 6000}, "n1") is None
assert wait_for(lambda: cluster.status("n1")["drain"]["safe"], 20)
drain = cluster.status("n1")["drain"]
assert drain["connections_cut"] == 1
verdict(drain["elapsed_ms"] > 6000, f"a drain within 6 s took {drain['elapsed_ms']} ms")
