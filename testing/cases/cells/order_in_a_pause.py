"""All machines pause as a deletion is on its way, until its command has given up. The order is then
settled, and the actor must be as that says. With still=0 only the processes pause, so that their
clocks run on. With wall=0 the wall clocks stand still too."""

import contextlib
import re
import socket
import subprocess as sp
import threading
import time

from common import DECANT, arg, ip, verdict
from rig import ADD, Cluster

cluster = Cluster(3, start=False)
for node in cluster.names:
    cluster.shift_clock(node, 0)
cluster.start_all()
assert cluster.ask_all([1], "add", ADD)[1]["adds"] == 1
owner, paused_at = ip(cluster.owner("cell/1")), []
listener = socket.create_server(("127.0.0.1", 7480))


def pass_on(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"decant-order" in data and not paused_at:
                cluster.pause(*cluster.names)
                paused_at.append(time.time())
                time.sleep(0.2)
            target.sendall(data)


def be_a_proxy():
    """It passes no close on, since a machine that is paused gets none."""
    links = []
    while True:
        links.append((listener.accept()[0], socket.create_connection((owner, 7480))))
        for ends in links[-1], links[-1][::-1]:
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


threading.Thread(target=be_a_proxy, daemon=True).start()
env = cluster.cli_env() | {"DECANT_ADMIN": "127.0.0.1:7480"}
line = [DECANT, "actor", "delete", "cell/1"]
ended = sp.run(line, env=env, timeout=120, check=False, capture_output=True, text=True)
assert ended.returncode == 3 and paused_at, ended
advice = re.search(r"outcome is unknown.*\n\s*decant (order settle .*)", ended.stderr)
assert advice, ended.stderr
ms = int((time.time() - paused_at[0] - 0.2) * 1000) * arg("still", 1)
for node in cluster.names:
    cluster.shift_clock(node, ms * arg("wall", 1), slew_ms=-ms)
cluster.resume(*cluster.names)
code = next(it for it in (cluster.cli(*advice[1].split())[0] for _ in range(20)) if it != 3)
outcome = {0: "done", 5: "void"}[code]
time.sleep(10)
is_gone = cluster.ask_all([1], "read")[1]["adds"] == 0
fate = "deleted" if is_gone else "kept"
verdict(is_gone != (outcome == "done"), f"The actor was {fate}, and its order was {outcome}")
