"""The nodes know the bucket by a name. The first of their two name servers falls silent, unless
silent=0, so a lookup takes 5 s. Then the bucket closes its connections, and a node dies."""

import socket
import struct
import threading
import time
from pathlib import Path

from bucket import BUCKET, links
from common import DIR, arg, say, sh, verdict, wait_for
from rig import ADD, Cluster

FIRST, SECOND = "10.77.0.2", "10.77.0.1"
keys, silent = range(30), set()


def serve_names(address):
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        wants_ipv4 = question[-3] == 1
        head = query[:2] + struct.pack(">5H", 0x8180, 1, wants_ipv4, 0, 0)
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 5, 4) + socket.inet_aton("10.77.0.1")
        if address not in silent:
            server.sendto(head + question + record * wants_ipv4, asker)


Path(f"{DIR}/resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
sh(f"ip address add {FIRST}/16 dev hub; mount --bind {DIR}/resolv.conf /etc/resolv.conf")
for it in FIRST, SECOND:
    threading.Thread(target=serve_names, args=(it,), daemon=True).start()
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
