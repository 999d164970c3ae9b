"""A node is drained that has a replica of a log whose writer can't reach the only node that could
take its place. With cut=0 it can."""

from common import arg, separate, verdict, wait_for
from rig import ADD, Cluster

cluster = Cluster(4)
cluster.ask_all(range(100), "add", ADD)
writer = next(it for it in cluster.api("cluster")["members"] if it["identity"]["name"] == "n1")
drained = next(it for it in writer["replicas"] if it != "n1")
if arg("cut", 1):
    separate(["n1"], set(cluster.names) - set(writer["replicas"]))
cluster.api(f"nodes/{drained}/drain", {"within_ms": 30_000}, drained)


def drain():
    return cluster.status(drained)["drain"] or {}


is_safe = wait_for(lambda: drain().get("safe"), 45)
verdict(
    not is_safe,
    f"after {drain()['elapsed_ms'] // 1000} s of a drain within 30 s, safe={is_safe}; blocked: "
    f"{drain()['blocked']}",
)
