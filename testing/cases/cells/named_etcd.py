"""The nodes know etcd by a name. The first of two name servers falls silent, unless silent=0, so
with search=1 a lookup takes 10 s. Then etcd restarts, and a node dies."""

import time

import rig
from common import Etcd, arg, verdict
from resolvers import FIRST, silent
from rig import ADD, Cluster

cluster, keys = Cluster(4, start=False), range(30)
cluster.etcd = ["http://etcd.test:2379"]
cluster.start_all()
assert len(cluster.ask_all(keys, "add", ADD)) == len(keys)
if arg("silent", 1):
    silent.add(FIRST)
rig.etcd.kill()
rig.etcd = Etcd()
time.sleep(15)
cluster.kill("n4")
lost = len(keys) - len(cluster.ask_all(keys, "read", patience=30, node="n1"))
verdict(lost, f"{lost} of {len(keys)} actors have not answered")
