"""One of three zones loses the others, and keeps etcd and the store. With fault=dead it is switched
off instead. The others must go on collecting garbage."""

import glob
import time

from common import arg, say, separate, verdict
from rig import Cluster, Load

cluster = Cluster(15, zones=3)
outcasts = cluster.names[2::3][: arg("outcasts", 5)]
rest = [it for it in cluster.names if it not in outcasts]
cluster.running = lambda: rest
load = Load(cluster, 100, 20_000, 0.01)
load.patience = 8
assert load.all_answer(30)
separate(outcasts, rest)
if arg("fault", "cut") == "dead":
    cluster.lose_power(*outcasts)


def objects():
    return set(glob.glob(f"{cluster.store}/**/snapshots/*", recursive=True))


time.sleep(5)
before = objects()
gap = 0
longest = 0
for _ in range(arg("seconds", 90)):
    time.sleep(1)
    after = objects()
    gap = gap + 1 if before <= after else 0
    before, longest = after, max(longest, gap)
say(*cluster.problems(), sep="\n")
verdict(
    longest > 40 or load.wrong,
    f"the collector, which is due every 10 s, deleted nothing for {longest} s on end, and the "
    f"store has {len(after)} objects; "
    f"the cut nodes restarted themselves {sum(cluster.log(it).count('restarting, because') for it in outcasts)} times",
)
