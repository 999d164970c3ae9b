"""Four nodes have a `memory_bytes` of `mb` MiB. As in a container, one that uses more is killed,
and started again. One actor of 1 MB is rewritten `turns` times in an outage of the store. Then its
node crashes, and the store returns."""

import os
import shutil
import threading
import time

from common import Socket, arg, ip, say, verdict, wait_for
from rig import ADD, Cluster

LIMIT_MB = arg("mb", 1024)
TURNS = arg("turns", 1500)
HAS_OUTAGE = arg("outage", 1)
kills = []
peak = [0]
cluster = Cluster(4, f"memory_bytes={LIMIT_MB << 20}")


def supervise():
    for _ in range(15_000):
        for node in cluster.alive():
            try:
                used = cluster.memory_mb(node)
            except (OSError, KeyError):
                continue
            peak[0] = max(peak[0], used)
            if used > LIMIT_MB:
                say(f"{node} has {used} MiB, and is killed")
                kills.append(node)
                cluster.kill(node)
                cluster.start(node)
        time.sleep(0.02)


threading.Thread(target=supervise, daemon=True).start()
home = cluster.ask_all(["room"], "add", ADD)["room"]["node"]
if HAS_OUTAGE:
    os.rename(cluster.store, f"{cluster.store}-away")
link = Socket(ip(home), "server")
link.send(type="join", channel=0, actor="cell/room", subscribe=False)
for _ in range(TURNS):
    link.send(type="ask", channel=0, name="add", body={**ADD, "bytes": 10**6})
    while link.receive(time.time() + 20)["type"] != "answer":
        pass
say(f"no node has had more than {peak[0]} MiB so far")
assert not kills
cluster.kill(home)
if HAS_OUTAGE:
    shutil.rmtree(cluster.store, ignore_errors=True)
    os.rename(f"{cluster.store}-away", cluster.store)
cluster.start(home)


def read():
    try:
        return cluster.ask_all(["room"], "read", patience=3).get("room")
    except (OSError, IndexError):
        return None


room = wait_for(read, 60)
verdict(
    kills or not room or room["adds"] != TURNS + 1,
    f"{len(set(kills))} of 4 nodes were killed for their memory, {len(kills)} times in all, with a "
    f"peak of {peak[0]} MiB; the actor "
    + (f"has {room['adds']} of {TURNS + 1} turns" if room else "gives no answer after 60 s"),
)
