"""Two name servers, which answer unless they are `silent`. They give etcd's address for its name,
none for names in the search domain that search=1 sets, and the script's own for all others."""

import socket
import struct
import threading
from pathlib import Path

from common import DIR, arg, sh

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
        found = "10.77.2.1" if b"etcd" in question else "10.77.0.1"
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 5, 4) + socket.inet_aton(found)
        if b"\x03lan" in question:
            head, record = query[:2] + struct.pack(">5H", 0x8183, 1, 0, 0, 0), b""
        if address not in silent:
            server.sendto(head + question + record * wants_ipv4, asker)


search = "search a.lan\noptions ndots:5\n" * arg("search", 0)
Path(f"{DIR}/resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n{search}")
sh(f"ip address add {FIRST}/16 dev hub; mount --bind {DIR}/resolv.conf /etc/resolv.conf")
for it in FIRST, SECOND:
    threading.Thread(target=serve_names, args=(it,), daemon=True).start()
