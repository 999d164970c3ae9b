"""failover.py end-tls|pass-tls|direct freeze|kill: 120 libraries with TLS listen to a room. One
node is lost, which isn't the room's. The first two use the project's own file for HAProxy, with
only its addresses changed."""

import asyncio
import json
import os
import re
import signal
import subprocess as sp
import sys
from asyncio import sleep
from pathlib import Path

from common import DIR, PROJECT, say, sh, token, verdict
from rig import Cluster, spawn


async def main(way, fault):
    if "tls" in way:
        text, url = Path(f"{PROJECT}/deploy/haproxy/{way}.cfg").read_text(), "wss://127.0.1.9:443/"
        cluster = await Cluster(
            f'balancer.url="{url}"\nbalancer.trusted=["127.0.0.1"]\n'
            + (
                "balancer.proxy_protocol=true"
                if "send-proxy" in text
                else 'balancer.header="X-Forwarded-For"'
            ),
            tls=way == "pass-tls",
        ).begin(4)
        text = (
            re.sub(r"10\.0\.0\.(\d):7443", r"127.0.1.\1:7442", text)
            .replace("maxconn 100000", "maxconn 2000")
            .replace("/etc/haproxy", DIR)
        )
        Path(f"{DIR}/haproxy.cfg").write_text(text)
        sh(f"cd {DIR}; cat cred/door.pem cred/door.key > play.pem")
        spawn(["haproxy", "-f", f"{DIR}/haproxy.cfg"], "haproxy")
    else:
        cluster = await Cluster(tls=True).begin(4)
        url = cluster.url()
    await sleep(3)
    os.environ["NODE_EXTRA_CA_CERTS"] = f"{DIR}/cred/ca.pem"
    crowd = await asyncio.create_subprocess_exec(
        "node",
        "libraries/listeners.mjs",
        url,
        *(token(f"p{n}") for n in range(120)),
        stdin=sp.PIPE,
        stdout=sp.PIPE,
    )

    async def look():
        crowd.stdin.write(b"\n")
        return json.loads(await crowd.stdout.readline())

    before = await look()
    victim = before[0][0]
    await cluster.cli("move", "room/1", "n2" if victim == "n1" else "n1")
    await sleep(5)
    cluster.nodes[victim].send_signal(signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
    await sleep(25)
    waits = sorted(
        round(now[2], 1)
        for then, now in zip(before, await look(), strict=False)
        if then[0] == victim
    )
    say(waits)
    verdict(
        waits[-1] > 6,
        f"{sum(it > 6 for it in waits)} of the {len(waits)} clients of {victim} heard nothing for "
        f"over 6 s, and the last for {waits[-1]} s",
    )


asyncio.run(main(*sys.argv[1:]))
