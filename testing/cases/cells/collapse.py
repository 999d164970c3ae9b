"""Clients write more than the equal disks take, and then all leave. What they have left behind
takes each disk 12 s at most."""

import time

from common import arg, say, verdict
from rig import Cluster, Load

COUNT = arg("nodes", 15)
REST = arg("rest", 60)
cluster = Cluster(COUNT, zones=3)
load = Load(cluster, 200 * COUNT, letters=False, gap=0.0005)
assert load.all_answer(30)
cluster.disk(*cluster.names, mb_per_s=arg("mb_per_s", 3))
load.size = arg("kb", 30) * 1000
emptied = set()
for _ in range(arg("seconds", 50) // 5):
    before = load.total
    time.sleep(5)
    emptied |= {
        it["identity"]["name"]
        for it in cluster.api("cluster").get("members", [])
        if it["health"] == "emptying"
    }
    say(
        f"{(load.total - before) // 5} answers a second, {sum(cluster.log(it).count('log continues') for it in cluster.names)} segments so far"
    )
load.is_over = True
[it.join(5) for it in load.threads]
began = time.time()
written = sum(map(cluster.written_mb, cluster.names))
silent = load.cells - len(
    cluster.ask_all(map(str, range(load.cells)), "read", patience=REST, node="n1")
)
say(*cluster.problems()[:5], sep="\n")
verdict(
    silent or emptied or load.wrong,
    f"{silent} of {load.cells} actors have not answered a read {time.time() - began:.0f} s after "
    "all load ended; each disk has since written "
    f"{(sum(map(cluster.written_mb, cluster.names)) - written) // COUNT} MB, and {len(emptied)} "
    "nodes had emptied themselves",
)
