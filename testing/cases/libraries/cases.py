"""cases.py CASE ARGUMENTS"""

import asyncio
import http.client
import signal
import sys
import time
from asyncio import sleep

from common import token, verdict
from rig import Cluster, beside, until


async def post(cluster, path, body, bearer, key=None):
    def exchange():
        link = http.client.HTTPConnection(cluster.ip("n3"), 7442, timeout=70)
        link.request(
            "POST",
            f"/v1/call/{path}",
            body,
            {"Authorization": f"Bearer {bearer}", **({"Idempotency-Key": key} if key else {})},
        )
        return (response := link.getresponse()).status, response.read().decode().strip()

    return await asyncio.to_thread(exchange)


async def key(second):
    """One subject repeats a call under its key, first as a backend."""
    cluster = await Cluster().begin()
    answers = [
        await post(cluster, "table/1/pay", '{"wait_ms": 0}', token("shop", backend=it), "order-1")
        for it in (True, second == "backend")
    ]
    verdict(
        answers[0] != answers[1] and answers[1][0] == 200, f"the call and its repeat got {answers}"
    )


async def command(fault):
    """The node that `decant actor call` waits at is frozen, or killed. The others answer again
    within seconds."""
    cluster = await Cluster().begin(4)
    began = time.time()
    call = beside(cluster.cli("actor", "call", "table/1", "pay", '{"wait_ms": 2000}'))
    assert await until(lambda: cluster.lines, 10), "no call came"
    await sleep(0.5)
    cluster.nodes[next(iter(cluster.lines)).node].send_signal(
        signal.SIGSTOP if fault == "freeze" else signal.SIGKILL
    )
    said = " ".join((await call).split())
    verdict(
        said != "1 (exit 0)", f"after {time.time() - began:.0f} s and {cluster.dials} tries: {said}"
    )


CASES = {"key": key, "command": command}
asyncio.run(CASES[sys.argv[1]](*sys.argv[2:]))
