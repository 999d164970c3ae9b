"""A call with a key is repeated after `decant set-clock` has stepped two days, and again after a
restart of all nodes. With days=0 the clock takes no step."""

import http.client
import json
import time

from common import arg, ip, token, verdict, wait_for
from rig import ADD, Cluster

DAY = 86400
headers = {"Authorization": f"Bearer {token('shop', 9 * DAY, True)}", "Idempotency-Key": "1"}


def try_call():
    link = http.client.HTTPConnection(ip("n1"), 7442, timeout=30)
    link.request("POST", "/v1/call/cell/1/add", json.dumps(ADD), headers)
    response = link.getresponse()
    return response.status != 503 and (response.status, json.load(response))


def call():
    """It first waits for the sweep of receipts, which a step makes due."""
    time.sleep(3)
    return wait_for(try_call, 30)


cluster = Cluster(3, start=False)
for node in cluster.names:
    cluster.shift_clock(node, 0)
cluster.start_all()
first = call()
assert first[0] == 200, first
for node in cluster.names:
    cluster.shift_clock(node, arg("days", 2) * DAY * 1000)
time.sleep(3)
assert cluster.cli("set-clock", "n1")[0] == 0
repeats = [call()]
cluster.kill(*cluster.names)
cluster.start_all()
repeats.append(call())
verdict(repeats != [first, first], f"The call got {first}, and its repeats got {repeats}")
