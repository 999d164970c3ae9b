"""cases.py NAME [trigger=0] [KEY=VALUE]..."""

import asyncio
import sys

from common import arg, verdict
from rig import Cluster, crowd, cut, failed_logins, harmed, put, read, wait_for

TRIGGER = arg("trigger", 1)
NODES = ["n1", "n2", "n3", "n4"]


async def late_hook():
    """A door's target dies while the cloud is still assigning the address to it."""
    c = await Cluster("doors", hook=True, doors=4).start("n1", "n2", "n3")
    put("delay", arg("delay", 10) if TRIGGER else 1)
    put("requests", "")
    c.launch("n4")
    assert await wait_for(lambda: read("requests"), 30, 0.02)
    door = read("requests").split()[1]
    await asyncio.sleep(0.3)
    c.switch_off("n4")
    await asyncio.sleep(arg("wait", 60))
    failed = await failed_logins([door], 4)
    owner = next(it["owner"] for it in c.view()["doors"] if it["address"].startswith(door + ":"))
    verdict(
        (failed),
        f"{arg('wait', 60)} s after n4 died, {door} is {owner}'s and leads to {c.routed_to(door)}; "
        f"{failed} of 4 logins there failed; status: {await c.status()}",
    )


async def one_link():
    """The holder and one node lose only each other."""
    c = await Cluster("held").start(*NODES, "f1", "f2")
    players = await crowd(c.addresses)
    if TRIGGER:
        cut("f1", "n2")
    await asyncio.sleep(20)
    failed = await failed_logins(c.addresses, 40)
    problems = await c.status()
    hung = harmed(players)
    verdict(
        (failed or hung),
        f"25 s after the cut {hung} of 24 players hang, and {failed} of 40 logins failed; status: "
        f"{problems}",
    )


CASES = {"late_hook": late_hook, "one_link": one_link}
asyncio.run(CASES[sys.argv[1]]())
