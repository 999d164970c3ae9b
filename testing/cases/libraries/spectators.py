"""spectators.py plain|library COUNT RATE BYTES CELLS SECONDS: spectators on slow lines watch a
terrain of BYTES, of which each tick changes CELLS."""

import asyncio
import socket
import subprocess as sp
import sys
import threading
import time
from contextlib import suppress

from common import token
from rig import Cluster


def slow_line(ip, rate):
    """The URL of a proxy to a node. It reads `rate` bytes a second from each connection to that."""
    server = socket.create_server(("127.0.0.1", 0), backlog=256)

    def pump(source, sink, rate):
        with suppress(OSError):
            while data := source.recv(2000):
                sink.sendall(data)
                time.sleep(len(data) / rate)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, far = server.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            far.connect((ip, 7442))
            for way in ((near, far, 1e9), (far, near, rate)):
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"ws://127.0.0.1:{server.getsockname()[1]}/"


sort, count, rate, *numbers = sys.argv[1:]
cluster = asyncio.run(Cluster().begin())
tokens = ",".join(token(f"fan{n}") for n in range(int(count) + 1))
urls = f"ws://{cluster.ip('n1')}:7442/", slow_line(cluster.ip("n1"), int(rate))
done = sp.run(
    ["node", "libraries/spectators.mjs", sort, *urls, tokens, *numbers], timeout=280, check=False
)
sys.exit({0: 0, 10: 1}.get(done.returncode, 2))
