"""Two name servers, which give the script's own address for every name, unless they are `silent`."""

import socket
import struct
import threading
from pathlib import Path

from common import DIR, sh

FIRST, SECOND = "10.77.0.2", "10.77.0.1"
silent = set()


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
