"""zones.py [nodes=12] [cut=zones|pair] [seconds=60]: two of three zones lose only each other. All
reach etcd, the third zone and the players."""

from common import arg, heal, say, separate, verdict
from players import Players, restarts, watch
from rig import Cluster

c = Cluster(count=arg("nodes", 12), zones=3, doors=12)
zones = [[it for it in c.names if c.zone(it) == z] for z in range(3)]
p = Players([(it, 7444) for it in c.doors], lambda n: [f"saved/a{n}-{k}" for k in range(6)])
watch(c, p, 3)
home = {
    f"p{c.doors.index(it['address'].split(':')[0])}": it["owner"]
    for it in c.api("cluster")["doors"]
}
size = 1 if arg("cut", "zones") == "pair" else None
separate(zones[0][:size], zones[1][:size])
watch(c, p, arg("seconds", 60))
say(c.cli("status")[1])
count = restarts(c)
heal()
watch(c, p, 8)
say("lost", p.lost(c))
cut = {it[1] for it in p.breaks}
verdict(
    bool(count),
    f"{sum(count.values())} deaths of running nodes {count}; {len(p.breaks)} broken connections of "
    f"{len(cut)} of 12 players, {sum(home[it] in zones[2] for it in cut)} of them at first in the "
    "third zone",
)
