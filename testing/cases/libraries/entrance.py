"""entrance.py DELAY WITHIN: plain clients log in through the project's `pass-tls.cfg`, ten a
second, and close. A relay delays each way by DELAY seconds. Each node is drained twice, with this
deadline."""

import asyncio
import collections
import itertools
import json
import re
import ssl
import sys
from asyncio import sleep
from pathlib import Path

from common import DIR, PROJECT, UPGRADE, say, text_frame, token, verdict
from rig import Cluster, beside, spawn

counts = collections.Counter()
context = ssl.create_default_context(cafile=f"{DIR}/cred/ca.pem")


async def login(name):
    try:
        reader, writer = await asyncio.open_connection("127.0.1.9", 7000, ssl=context)
        writer.write(UPGRADE)
        await reader.readuntil(b"\r\n\r\n")
        writer.write(text_frame({"type": "hello", "token": token(name)}))
        _, size = await reader.readexactly(2)
        got = json.loads(
            await reader.readexactly(
                int.from_bytes(await reader.readexactly(2), "big") if size == 126 else size
            )
        )
        counts[got.get("reason", got["type"])] += 1
        writer.close()
    except (OSError, EOFError) as why:
        counts[type(why).__name__] += 1


async def main(delay, deadline):
    cluster = await Cluster(
        'balancer.url="wss://127.0.1.9:7000/"\nbalancer.trusted=["127.0.0.1"]\n'
        "balancer.proxy_protocol=true",
        tls=True,
    ).begin(4)
    text = re.sub(
        r"10\.0\.0\.(\d):7443",
        r"127.0.1.\1:7442",
        Path(f"{PROJECT}/deploy/haproxy/pass-tls.cfg").read_text(),
    )
    Path(f"{DIR}/haproxy.cfg").write_text(
        text.replace("maxconn 100000", "maxconn 2000").replace("bind :443", "bind 127.0.1.9:7442")
    )
    spawn(["haproxy", "-f", f"{DIR}/haproxy.cfg"], "haproxy")
    await cluster.listen("n9")
    await sleep(2)
    cluster.delay = float(delay)

    async def arrivals():
        for n in itertools.count():
            beside(login(f"p{n}"))
            await sleep(0.1)

    beside(arrivals())
    for node in [*cluster.nodes] * 2:
        await sleep(6)
        say((await cluster.cli("drain", node, "--within", deadline))[-90:].replace("\n", " "))
        await sleep(1)
        await cluster.cli("uncordon", node)
    verdict(set(counts) != {"welcome"}, f"in eight drains the logins got {dict(counts)}")


asyncio.run(main(*sys.argv[1:]))
