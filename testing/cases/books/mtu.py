"""mtu.py [fault=1] [seconds=80]: packets of over 1,400 bytes from n1 to its peers are lost, as with
a wrong MTU. Players send 2 KB twice a second to each of their actors."""

import time

from common import arg, heal, say, sh, verdict
from players import Players, restarts, watch
from rig import Cluster

c = Cluster(count=5, doors=5)
p = Players(
    [(it, 7444) for it in c.doors], lambda n: [f"saved/a{n}-{k}" for k in range(10)], pad="p" * 2000
)
watch(c, p, 3)
if arg("fault", 1):
    sh(
        f"nft add rule bridge cuts forward iifname n1 oifname != etcd meta length '>' "
        f"{arg('bytes', 1400)} drop"
    )
looks = []
last = None


def look():
    global last
    view = c.api("cluster", node="n2")
    runs = [
        it
        for it in view.get("members", [])
        if it["identity"]["name"] == "n1" and it["standing"] != "dead"
    ]
    now = (
        restarts(c),
        [(it["health"], round(it["share"], 1)) for it in runs],
        sum(it["owner"] == "n1" for it in view.get("doors", [])),
    )
    looks.append((time.time(), p.stuck()))
    if now != last:
        say("restarts, n1's health and share, n1's doors:", *now)
        last = now


watch(c, p, arg("seconds", 80), look, 20)
late = [stuck for at, stuck in looks if at > looks[0][0] + 40]
longest = p.longest()
say(c.problems())
heal()
watch(c, p, 8)
say("lost", p.lost(c))
verdict(
    any(late),
    f"from 40 s after the fault on, asks had waited over 5 s at {sum(map(bool, late))} of "
    f"{len(late)} looks (up to {max(late)} of 50, at most {longest[0]} s); restarts {restarts(c)}",
)
