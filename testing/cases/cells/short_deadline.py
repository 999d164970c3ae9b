"""A node with a plain client is drained within 6 s, while another connection says nothing.
With stranger=0 there is none. `plain` and `within` set the number of clients and the time."""

import socket
import threading
import time

from common import Socket, arg, ip, verdict, wait_for
from rig import Cluster

cluster = Cluster(4)
clients, within = arg("plain", 1), arg("within", 6000)
for number in range(clients):
    plain = Socket(ip("n1"), f"plain{number}")
    # It answers pings, so it stays until the last call.
    threading.Thread(target=plain.receive, args=(time.time() + 30,), daemon=True).start()
strangers = [socket.create_connection((ip("n1"), 7442)) for _ in range(arg("stranger", 1))]
assert cluster.api("nodes/n1/drain", {"within_ms": within}, "n1") is None
assert wait_for(lambda: cluster.status("n1")["drain"]["safe"], 20)
drain = cluster.status("n1")["drain"]
assert drain["connections_cut"] == clients
verdict(drain["elapsed_ms"] > within, f"a drain within {within} ms took {drain['elapsed_ms']} ms")
