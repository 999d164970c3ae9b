"""After a stop of all, two of four clocks are an hour ahead. A fifth node, also ahead, joins the
directory unheard, and etcd goes out. Timers of half an hour are asked for, and the fifth is then heard.
With ahead=0 all clocks are right."""

import time

from common import arg, heal, ip, plug, say, separate, verdict, wait_for
from rig import ADD, Cluster, etcd

cluster, keys = Cluster(4, start=False), range(40)
plug("n5", ip("n5"))
for node in [*cluster.names, "n5"]:
    cluster.shift_clock(node, 0)
cluster.start_all()
assert len(cluster.ask_all(keys, "add", ADD)) == 40
cluster.kill(*cluster.names)
for node in "n3", "n4", "n5":
    cluster.shift_clock(node, 3_600_000 * arg("ahead", 1))
cluster.start(*cluster.names)
time.sleep(arg("after", 6.0))
cluster.start("n5")


def names():
    return [it["identity"]["name"] for it in cluster.api("cluster", node="n1").get("members", [])]


separate(["n5"], cluster.names)
assert wait_for(lambda: "n5" in names(), 10, 0.02), names()
time.sleep(0.2)
etcd.pause()
timer = ADD | {"timer_ms": 1_800_000}
set_at = cluster.ask_all(keys, "add", timer, node="n1")
say(len(set_at), "timers are set without etcd")
time.sleep(3)
heal()
etcd.resume()
# Without etcd no time is chosen, so those turns may have waited.
set_at |= cluster.ask_all(set(keys) - set(set_at), "add", timer, node="n1")
time.sleep(15)
found = cluster.ask_all(keys, "read", node="n1")
assert len(set_at) == len(found) == 40
fired = sum(it["fired"] for it in found.values())
verdict(fired, f"{fired} of 40 timers of half an hour fired within 20 s")
