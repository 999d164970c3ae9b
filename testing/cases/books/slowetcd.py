"""slowetcd.py [ms=1800]: each answer of etcd takes `ms`, which the runbook calls slow and not down.
Then a node is drained."""

import time

from common import arg, say, verdict
from players import Players, watch
from rig import Cluster, lag

c = Cluster(count=5, doors=5)
ms = arg("ms", 1800)
p = Players([(it, 7444) for it in c.doors[:2]], [f"saved/a{n}" for n in range(30)])
watch(c, p, 3)
lag("etcd", ms / 2)
time.sleep(12)
say(c.order("n1", "drain"))
reachable = []


def is_safe():
    reachable.append(c.api("cluster", node="n1").get("directory_reachable"))
    return c.status("n1")["drain"]["safe"]


done = watch(c, p, 110, is_safe)
drain = c.status("n1")["drain"]
say(drain, "moves undone:", c.status("n1")["counters"]["moves_aborted"])
lag("etcd")
say("lost", p.lost(c))
verdict(
    not done or drain["is_late"],
    f"etcd answers in {ms} ms, and was reachable at {sum(reachable)} of {len(reachable)} looks; "
    f"after {drain['elapsed_ms'] / 1000:.0f} s safe={drain['safe']}, {drain['actors_left']} of "
    f"{drain['actors_at_start']} actors left, late={drain['is_late']}",
)
