"""lease.py [ms=1500] [slow=3] [nodes=3] [seconds=30]: each sync of so many nodes' disks takes `ms`.
Nothing dies, and the load is light."""

import time

from common import arg, ip, say, verdict
from players import Players, watch
from rig import Cluster

ms = arg("ms", 1500)
c = Cluster(count=arg("nodes", 3), start=False)
c.disk(*c.names)
c.start_all()
p = Players(
    [(ip(it), 7442) for it in c.names],
    [f"{kind}/a{n}" for n in range(6) for kind in ("saved", "match")],
)
watch(c, p, 3)
for it in c.names[: arg("slow", 3)]:
    c.disk(it, sync_ms=ms)
watch(c, p, 12)
since = time.time()
looks = []
watch(c, p, arg("seconds", 30), lambda: looks.append(c.problems()))
answers = sum(it[0] > since for it in p.waits)
say(c.cli("status")[1])
for it in c.names:
    c.disk(it)
watch(c, p, 8)
say("lost", p.lost(c), "broken", p.breaks)
verdict(
    answers == 0,
    f"{answers} answers came while syncs took {ms} ms; some node had a problem at "
    f"{sum(map(bool, looks))} of {len(looks)} looks",
)
