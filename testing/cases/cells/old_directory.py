"""etcd and the disks go back to a copy, and the nodes start while the store is away. With old=0
nothing goes back. With lost=order only a ban is lost, which was given while the store was away, and
with away=0 the store is there for that."""

import os
import time

from common import DIR, Etcd, arg, sh, verdict, wait_for
from rig import ADD, Cluster, etcd

cluster = Cluster(3)
keys = range(60)
assert len(cluster.ask_all(keys, "add", ADD)) == 60


def take_store(is_away):
    os.rename(*[f"{cluster.store}-away", cluster.store][:: -1 if is_away else 1])


if arg("lost", "run") == "order":
    time.sleep(8)
    if arg("away", 1):
        take_store(True)
    etcd.kill()
    sh(f"cd {DIR}; cp -a --sparse=always etcd kept")
    etcd = Etcd()
    assert wait_for(lambda: cluster.cli("ban", "cheat")[0] == 0, 30)
    time.sleep(8)
    cluster.lose_power(*cluster.names)
    etcd.kill()
    sh(f"cd {DIR}; rm -r etcd n?/directory-*.json; mv kept etcd")
    if arg("away", 1):
        take_store(False)
    etcd = Etcd()
    cluster.start(*cluster.names)
    is_running = cluster.settle(20)
    bans = cluster.cli("bans")[1] if is_running else ""
    verdict(is_running and "cheat" not in bans, f"the cluster runs: {is_running}; bans: {bans}")

cluster.lose_power(*cluster.names)
etcd.kill()
sh(f"cd {DIR}; mkdir kept; cp -a --sparse=always etcd n1 n2 n3 kept")
etcd = Etcd()
cluster.start_all()
assert len(cluster.ask_all(keys, "add", ADD)) == 60
cluster.lose_power(*cluster.names)
etcd.kill()
if arg("old", 1):
    sh(f"cd {DIR}; rm -r etcd n1 n2 n3; mv kept/* .")
etcd = Etcd()
take_store(True)
mark = max(int(it.split("-")[-1]) for it in os.listdir(f"{cluster.store}-away/_directory"))
cluster.start(*cluster.names)
assert wait_for(lambda: len(cluster.api("cluster").get("members", [])) >= 6, 60)
# Each of these is a transaction.
for number in range(mark):
    cluster.cli("ban", f"cheat{number}")
take_store(False)
cluster.settle(20)
answers = cluster.ask_all(keys, "read", patience=10) if cluster.ready() else {}
totals = [it["adds"] for it in answers.values()]
has_warned = "older than the mark" in cluster.log("n1")
verdict(
    set(totals) - {2} or not (len(totals) == 60 or (arg("old", 1) and has_warned)),
    f"of 60 counters at 2, {totals.count(2)} are right and {totals.count(1)} went back to 1; "
    f"n1 has warned: {has_warned}",
)
