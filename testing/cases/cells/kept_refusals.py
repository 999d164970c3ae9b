"""One backend makes calls with new keys that name no message of the game. Their failures are kept
like answers, so a node with little memory must refuse them in time."""

import http.client

from common import arg, ip, token, verdict
from rig import Cluster

Cluster(1, f"memory_bytes={32 << 20}\nprotocol.replicas=1")
link = http.client.HTTPConnection(ip("n1"), 7442, timeout=30)
bearer = {"Authorization": f"Bearer {token('shop', backend=True)}"}
calls = arg("calls", 20_000)
for number in range(calls):
    headers = bearer | {"Idempotency-Key": f"{number:0250}"}
    link.request("POST", "/v1/call/cell/shop/unheard_of", "{}", headers)
    response = link.getresponse()
    if b"no memory left" in response.read() and response.status == 429:
        verdict(False, f"it was refused after {number} calls")
verdict(calls > 1000, f"the failures of all {calls} calls are kept")
