"""The bucket's name leads all five running nodes to a copy that is 35 s old. With accept=1 an
operator then accepts the copy, and all nodes are killed."""

import time

import bucket
from common import arg, ip, verdict, wait_for
from rig import ADD

real, copy, on_copy = bucket.with_a_copy()
cluster = bucket.on_bucket(5, "")
keys = range(100)
assert len(cluster.ask_all(keys, "add", ADD)) == 100
time.sleep(6)
copy.update(real)
assert len(cluster.ask_all(range(100, 200), "add", ADD)) == 100
time.sleep(35)
lacking, had = len(real.keys() - copy.keys()), set(copy)
on_copy.update(map(ip, cluster.names[: arg("swapped", 5)]))
assert len(cluster.ask_all(keys, "add", ADD)) == 100
time.sleep(40)
new = [it for it in copy.keys() - had if "/snapshots/" in it]
is_named = sum("lacks its last checkpoint" in it for it in cluster.problems()) >= arg("swapped", 5)
if arg("accept", 0):
    assert cluster.cli("accept-store", *cluster.names)[0] == 0
    assert wait_for(lambda: not cluster.problems(), 30), cluster.problems()
    time.sleep(10)
    cluster.kill(*cluster.names)
    cluster.start_all()
    adds = [it["adds"] for it in cluster.ask_all(keys, "read").values()]
    verdict(adds != [2] * 100, f"{adds.count(2)} of the 100 awake actors have both turns")
verdict(
    new or not is_named,
    f"the copy lacked {lacking} objects, and {len(new)} checkpoints' objects went into it; "
    f"status: {cluster.problems()[:2]}",
)
