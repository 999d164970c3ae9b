"""One node's path to the bucket drops packets of over `mtu` bytes, so that only its small requests
get through. mtu=0 drops all its packets, which is the case that the node knows."""

import time

from bucket import BUCKET
from common import arg, say, sh, verdict
from rig import ADD, Cluster

cluster = Cluster(5, BUCKET + "protocol.log_limit_bytes=67108864", start=False)
cluster.url = "s3://bucket/game"
cluster.start(*cluster.names)
assert cluster.settle(), cluster.problems()
keys = [key for key, it in cluster.ask_all(range(100), "add", ADD).items() if it["node"] == "n1"][
    :10
]
time.sleep(5)
sh(
    f"nft add rule bridge cuts input iifname n1 tcp dport 9000 meta length gt {arg('mtu', 1400)} "
    "drop"
)
began = time.time()
sick_after = None
while time.time() < began + 100:
    found = cluster.ask_all(keys, "add", ADD | {"bytes": 50_000}, patience=20, node="n2")
    time.sleep(0.5)
    if sick_after is None and cluster.status("n1")["health"]["state"] != "well":
        sick_after = round(time.time() - began)
    if len(found) < len(keys) or all(it["node"] != "n1" for it in found.values()):
        break
say(cluster.cli("status")[1])
left = cluster.status("n1")["actors"]
verdict(
    len(found) < len(keys) or not sick_after or sick_after > 45,
    f"after {time.time() - began:.0f} s without an upload, n1 {f'was called sick at {sick_after} s' if sick_after else 'was never called sick'} and has {left} actors; {len(found)} of {len(keys)} answer",
)
