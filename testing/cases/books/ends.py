"""ends.py way=reject|drop|all|one|none [outage=12] [rounds=1]: etcd is out for a while, and all
nodes run throughout. Does the outage's end fail one over? reject: a firewall refuses the
connections between n1 and n2. drop: it drops their packets. all: the nodes' own network is out
along with etcd, and both return together. one: n1 loses its peers during the outage, and gets them
back 8 s after its end. Only the others' deaths count then."""

from common import arg, heal, ip, say, separate, sh, verdict
from players import Players, restarts, watch
from rig import Cluster, etcd

c = Cluster(count=5, doors=10)
way = arg("way", "reject")
p = Players([(it, 7444) for it in c.doors], lambda n: [f"saved/a{n}-{k}" for k in range(4)])
watch(c, p, 3)
if way == "drop":
    separate(["n1"], ["n2"])
for a, b in [("n1", "n2"), ("n2", "n1")] * (way == "reject"):
    sh(
        f"ip netns exec {a} nft 'add table inet wall; add chain inet wall i {{ type filter hook "
        f"input priority 0; }}; add rule inet wall i ip saddr {ip(b)} tcp dport 7400 reject with "
        "tcp reset'"
    )
watch(c, p, 12 * (way not in ("all", "one")))
before = restarts(c)
for _ in range(arg("rounds", 1)):
    if way == "all":
        separate(c.names, c.names + ["etcd"])
    elif arg("etcd", 1):
        etcd.pause()
    if way == "one":
        separate(["n1"], c.names)
    watch(c, p, arg("outage", 12), every=20)
    etcd.resume()
    if way == "all":
        heal()
    watch(c, p, 8)
    if way == "one":
        heal()
        c.settle()
    if restarts(c, c.names[way == "one" :]):
        break
for it in c.names:
    say(it, *(line[:200] for line in c.log(it).splitlines() if "declar" in line))
say("lost", p.lost(c))
verdict(
    bool(restarts(c, c.names[way == "one" :])),
    f"deaths of running nodes before the outage: {before}, and by now: {restarts(c)}; "
    f"{len(p.breaks)} connections broke",
)
