"""The bucket's name leads `swapped` of five running nodes to a copy for 15 s, and each read takes
`ms`. Those nodes are then restarted on the true bucket."""

import time

import bucket
from common import arg, ip, verdict
from rig import ADD

real, copy, on_copy = bucket.with_a_copy(arg("ms", 0) / 1000)
cluster = bucket.on_bucket(5, "")
keys = range(100)
assert len(cluster.ask_all(keys, "add", ADD)) == 100
time.sleep(6)
ring = sorted(cluster.names, key=lambda it: cluster.status(it)["id"])
swapped = ring[: arg("swapped", 2)]
copy.update(real)
on_copy.update(map(ip, swapped))
acknowledged, end = {}, time.time() + 15
for fifth in range(5):
    acknowledged |= cluster.ask_all(keys[fifth::5], "add", ADD, patience=5, node=ring[-1])
    time.sleep(0.5)
time.sleep(max(0, end - time.time()))
on_copy.clear()
time.sleep(12)
for node in swapped:
    cluster.kill(node)
    cluster.start(node)
    cluster.settle(12)
answers = cluster.ask_all(keys, "read", patience=15, node=ring[-1])
old = [
    it for it in answers if it in acknowledged and answers[it]["adds"] < acknowledged[it]["adds"]
]
verdict(
    len(answers) < 100 or old, f"{100 - len(answers)} of 100 don't answer, {len(old)} went back"
)
