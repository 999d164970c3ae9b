"""The clock of n4's machine is wrong by so many `hours` from its start, and is overruled.

With `way=abort` a player ends that node, and must be barred for an hour. With `way=pass` a client
is handed over to it, and shows its pass.
"""

import json
import time

from common import NOTHING, Socket, arg, ip, verdict, wait_for
from rig import Cluster

cluster = Cluster(4, start=False)
cluster.shift_clock("n4", arg("hours", 2) * 3_600_000)
cluster.start_all()
time.sleep(3)

if arg("way", "abort") == "abort":
    cell = next(it for n in range(1000) if cluster.owner(it := f"cell/{n}") == "n4")
    Socket(ip("n4"), "eve", backend=False).ask(cell, "abort", dict(NOTHING), patience=3)
    assert wait_for(lambda: cell in cluster.cli("quarantine")[1], 30)
    bans = json.loads(cluster.cli("--json", "bans")[1])
    left = [round(it["until"] / 1e6 - time.time()) for it in bans]
    verdict(not (left and 3500 < left[0] <= 3600), f"the seconds that are left of bars: {left}")
else:
    session = {"session": "a-session-of-anns-own", "epoch": 1}
    old = Socket(ip("n1"), "ann", backend=False, life=100, hello=session)
    cluster.order("n1", "drain")
    end = time.time() + 30
    while (frame := old.receive(end))["type"] != "handover":
        pass
    new = Socket(ip("n4"), "ann", hello=session | {"epoch": 2, "token": frame["pass"]})
    verdict(new.welcome["type"] != "welcome", f"the pass got {new.welcome}")
