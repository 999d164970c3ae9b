"""cases.py NAME [trigger=0] [KEY=VALUE]..."""

import asyncio
import json
import os
import subprocess as sp
import sys

from common import DECANT, DIR, arg, sh, verdict
from rig import Cluster, crowd, cut, failed_logins, harmed, ip, put, read, run_on, wait_for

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


async def blocked_port():
    """One machine's firewall drops the tunnel's packets, and later lets them pass again."""
    sort, machine = arg("sort", "held"), arg("machine", "n2")
    c = await Cluster(sort).start(*NODES, *(["f1", "f2"] if sort == "held" else []))
    players = await crowd(c.addresses)
    if TRIGGER:
        sh(f"""ip netns exec {machine} nft 'table ip cut {{
            chain i {{ type filter hook input priority -400; udp dport 7401 drop; }}
        }}'""")
    await asyncio.sleep(20)
    failed, hung = await failed_logins(c.addresses, 40), harmed(players)
    problems = await c.status()
    sh(f"ip netns exec {machine} nft 'add table ip cut; delete table ip cut'")
    is_back = await wait_for(lambda: len({it["owner"] for it in c.view()["doors"]}) == 4, 20)
    verdict(
        failed or hung or not is_back,
        f"{hung} of 24 players hang, and {failed} of 40 logins failed; the slowest answer took "
        f"{max(it.slowest for it in players):.1f} s; all nodes have doors afterwards: {is_back}; "
        f"status: {problems}",
    )


async def hung_hook():
    """The cloud obeys a dead node late, and the hook of its door's new node hangs. That is drained."""
    put(
        "hook",
        f'[ -e {DIR}/broken-$2 ] && exec sleep 1000\nexec {os.path.abspath("fronts/hook")} "$@"\n',
    )
    Cluster.hook_of = lambda _, machine: ["/bin/sh", f"{DIR}/hook", DIR, ip(machine)]
    c = await Cluster("doors", hook=True, doors=10).start(*NODES, "n5")
    owners = lambda: {it["address"].split(":")[0]: it["owner"] for it in c.view()["doors"]}
    door = next(door for door, owner in owners().items() if owner == "n4")
    c.switch_off("n4")
    await c.settle()
    heir, players = owners()[door], await crowd(c.addresses)
    put(f"broken-{ip(heir)}", "")
    if TRIGGER:
        sh(f"ip -n router route replace {door}/32 via {ip('n4')}")
    await asyncio.sleep(9)
    problems = await c.status()
    code, _ = await c.cli("drain", heir)
    failed = await failed_logins(c.addresses, 20)
    ended = sum(bool(it.ended) for it in players)
    verdict(
        code != 0 or failed or ended or (door in problems) != bool(TRIGGER),
        f"the drain's exit code: {code}; {ended} of 24 connections ended, and {failed} of 20 logins "
        f"failed; status before it: {problems}",
    )


async def uneven_doors():
    """A node returns from a drain, while it is cut from the one that is to give it a door.
    With shards=1 the shards must even out too."""
    c = await Cluster("doors", doors=12).start(*NODES, "n5")
    players = await crowd(c.addresses)
    giver = max(NODES[1:] + ["n5"], key=lambda it: json.loads(c.get(it, "/v1/status")[1])["id"])
    assert (await c.cli("drain", "n1"))[0] == 0
    if TRIGGER:
        cut("n1", giver)
    await asyncio.sleep(12)
    await c.cli("uncordon", "n1")
    count = lambda: sum(it["owner"] == "n1" for it in c.view()["doors"])
    is_settled = lambda: c.view()["settled"]
    is_even = await wait_for(lambda: count() == 2 and (is_settled() or not arg("shards", 0)), 40)
    verdict(
        not is_even or harmed(players),
        f"n1 has {count()} of 12 doors, and {harmed(players)} of 24 players are harmed; "
        f"settled: {is_settled()}",
    )


async def unread_log():
    """The only forwarder's log goes into a pipe that is full. It is told to stop."""
    c = await Cluster("held").start(*NODES[:3])
    run_on("f1", ["true"]).wait()
    _reader, writer = os.pipe()
    put("f1.toml", c.table("f1") + f'health.listen="{ip("f1")}:7480"\nstop_within_ms=3000\n')
    if TRIGGER:
        os.write(writer, bytes(65536))
    c.forwarders["f1"] = await asyncio.to_thread(
        sp.Popen,
        ["nsenter", "--net=/run/netns/f1", DECANT, "forward", "--config", f"{DIR}/f1.toml"],
        stdout=writer,
        stderr=writer,
    )
    assert await wait_for(lambda: "decant_forwarder_holder 1" in c.get("f1", "/metrics")[1], 20)
    await crowd(c.addresses, 4)
    await asyncio.sleep(2)
    code = await c.stop("f1", 12)
    if code is None:
        code = await c.stop("f1", 8)
    verdict(
        code is None,
        f"with stop_within_ms=3000, its exit code after up to two SIGTERMs and 20 s: {code}",
    )


async def idle_holder():
    """The holder is stopped while it has no players. The router doesn't turn the forwarders' own
    packets back to the front."""
    c = await Cluster("held", hook=True).start(*NODES, "f1", "f2")
    await crowd(c.addresses, 0 if TRIGGER else 8)
    holder = c.view()["front"]["holder"]
    sh("""ip netns exec router nft 'table ip cut { chain f {
        type filter hook forward priority 0; iifname hub oifname hub ip daddr 10.99.0.0/16 drop;
    }; }'""")
    code = await c.stop(holder, 25)
    verdict(code != 0, f"the holder's exit code after up to 25 s: {code}")


CASES = {
    "late_hook": late_hook,
    "one_link": one_link,
    "blocked_port": blocked_port,
    "hung_hook": hung_hook,
    "uneven_doors": uneven_doors,
    "unread_log": unread_log,
    "idle_holder": idle_holder,
}
asyncio.run(CASES[sys.argv[1]]())
