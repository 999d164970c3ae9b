"""etcd raises its alarm for a full quota. Every node must count it as down within 3 s."""

import http.client
import json
import time

from common import arg, verdict, wait_for
from rig import Cluster, etcd


def call(path, body):
    link = http.client.HTTPConnection(etcd.url.removeprefix("http://"), timeout=3)
    link.request("POST", f"/v3/{path}", json.dumps(body))
    return json.load(link.getresponse())


cluster = Cluster(arg("nodes", 30), zones=3)
took = {}
time.sleep(4)
member = call("maintenance/status", {})["header"]["member_id"]
assert call(
    "maintenance/alarm", {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"}
).get("alarms")
began = time.time()


def all_know():
    for node in set(cluster.names) - set(took):
        if cluster.api("cluster", node=node).get("directory_reachable") is False:
            took[node] = time.time() - began
    return len(took) == len(cluster.names)


wait_for(all_know, 30)
late = [node for node in cluster.names if took.get(node, 30) > 3.5]
verdict(
    late,
    f"{len(late)} of {len(cluster.names)} nodes still called the directory reachable after 3.5 s, "
    f"and the last one for {max(took.values()):.1f} s",
)
