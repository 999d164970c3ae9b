"""One backend makes calls with new keys, whose answers have 50 KB, until they would fill three
nodes of 256 MiB twice over. It must be refused in time, and its first key must keep its answer."""

import http.client
import json
from collections import Counter

from common import arg, ip, token, verdict
from rig import Cluster

LIMIT_MB = 256
cluster = Cluster(3, f"memory_bytes={LIMIT_MB << 20}")
link = http.client.HTTPConnection(ip("n1"), 7442, timeout=30)
bearer = {"Authorization": f"Bearer {token('shop', backend=True)}"}


def call(name, body, key=None):
    headers = bearer | ({"Idempotency-Key": key} if key and arg("keys", 1) else {})
    link.request("POST", f"/v1/call/cell/shop/{name}", json.dumps(body), headers)
    response = link.getresponse()
    return response.status, response.read()


# The cell's tally names each actor that it has written to.
assert call("add", {"bytes": 0, "to": [f"{n:0200}" for n in range(250)], "timer_ms": 0})[0] == 200
first, outcomes = call("read", {}, "first"), Counter()
for number in range(12_000):
    outcomes[call("read", {}, f"order-{number}")[0]] += 1
    if (most := max(map(cluster.memory_mb, cluster.names))) > LIMIT_MB:
        verdict(True, f"a node has {most} of {LIMIT_MB} MiB after {dict(outcomes)}")
is_kept = call("read", {}, "first") == first
verdict(not is_kept or set(outcomes) - {200, 429}, f"{dict(outcomes)}, with {most} MiB at the end")
