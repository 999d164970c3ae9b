"""Cases of an operator's tools: operations.py NAME [KEY=VALUE]..."""

import shutil
import signal
import sys
import time

from common import DIR, Etcd, arg, sh, verdict
from rig import ADD, Cluster, etcd


def etcd_moved():
    """All nodes stop in order, and etcd is then moved by a snapshot."""
    c = Cluster(3)
    c.ask_all(range(50), "add", ADD)
    c.signal(signal.SIGTERM, *c.names)
    assert [it.wait(100) for it in c.nodes.values()] == [0, 0, 0]
    sh(f"etcdctl --endpoints {etcd.url} snapshot save {DIR}/etcd.db")
    etcd.kill()
    sh(f"cd {DIR}; etcdctl snapshot restore etcd.db --data-dir new --initial-cluster-token new")
    Etcd("new")
    for node in c.names * arg("empty", 1):
        shutil.rmtree(f"{DIR}/{node}")
    c.start(*c.names)
    time.sleep(6)
    code, *text = c.cli("directory", "recover", "--etcd", etcd.url, "--without", ",".join(c.names))
    whole = c.settle(20) and sum(it["adds"] == 1 for it in c.ask_all(range(50), "read").values())
    verdict(whole != 50, f"{int(whole)} of 50 actors came back; recover exited with {code}: {text}")


CASES = {"etcd_moved": etcd_moved}
CASES[sys.argv[1]]()
