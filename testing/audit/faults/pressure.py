"""Episodes in which something is short: a drain's time, a node's CPU, or a slow actor's attention."""

import asyncio
import contextlib
import threading
import time
from functools import partial

from ..check import verdict
from ..client.load import Plan, World, address_of
from ..client.session import PlainClient, ResumingClient
from ..cluster import quota
from ..cluster.launcher import wait_for
from .probes import Prober
from .stage import DRAIN_S, LOST_FOR_S, NODE_LOST_S, Missed

TIGHT_S, HOPELESS_S = 10, 0.3
NAMED_S, STARVED_S, STARVED_SHARE = 10, 25, 0.125
# An emptied node returns after 30 s of good times, and after twice as long each further time.
RETURNED_S = 300
# Starved of more, all nodes together would leave the load a backlog of minutes.
SHARE_OF_ALL = 0.5
BURST, TURN_MS = 2000, 2


def deadline(stage, with_death):
    """A drain has 10 s, and a plain client that can't leave. It is switched off at its deadline, whatever it says."""
    prober, (node, other) = Prober(stage), stage.nodes[:2]

    def drain():
        since = stage.drain(node, TIGHT_S)
        if with_death:
            stage.sleep(0, 1)
            stage.promise(NODE_LOST_S)
            stage.kill(other)
            stage.spoil_disk(other, "empty")
            # The dead node may have been taking sockets that were already released.
            stage.episode["victims"].append(node)
        wait_for(lambda: (stage.drain_status(node) or {}).get("safe"), since + TIGHT_S - time.time(), 0.05)
        status = stage.drain_status(node) or {}
        prober.judge("drain", f"{node} at its deadline", status.get("safe"), status)
        prober.judge("drain", f"whom {node} has closed", status.get("subjects_cut") == ["stayer"], status)
        stage.retire(node, since)

    async def stay():
        until = await prober.open(prober.hello("stayer"), {"type": "join", "actor": "ledger/probed", "subscribe": False}, node=node)
        await until("joined")
        await asyncio.to_thread(drain)
        got = await until("error", "closed")
        prober.judge("drain", "a client that can't leave", (got["type"], got.get("code")) == ("error", "unavailable"), got)

    prober.run(stay())
    stage.sleep(2.5)


def deadline_missed(stage):
    """A drain goes as fast as it can, and is killed in the middle of it. That may cost only what any death does."""
    node = stage.nodes[0]
    stage.drain(node, HOPELESS_S)
    stage.sleep(0.1, 2 * HOPELESS_S)
    stage.promise(NODE_LOST_S)
    stage.kill(node)
    stage.spoil_disk(node, "empty")
    stage.sleep(LOST_FOR_S)


def is_named(stage, node):
    return (stage.cluster.get(node, "/v1/status") or {"health": {"state": "well"}})["health"]["state"] != "well"


def well_first(stage):
    """An earlier episode may have left a node sick."""
    return sorted(stage.nodes, key=partial(is_named, stage))


def starved(stage, then):
    """A node gets an eighth of the CPU time that it used. It must be named, empty itself, and lose neither its id nor a connection."""
    cluster = stage.cluster
    node, other = well_first(stage)[:2]
    pid = cluster.processes[node].pid
    cores = STARVED_SHARE * quota.cores_used(pid, 3)
    stage.promise(None)
    stage.harm(f"starve {node} with {cores:.3f} cores")
    with quota.limited(pid, cores):
        since = time.time()
        if not wait_for(lambda: is_named(stage, node), NAMED_S, 0.5):
            stage.flag("sick", f"{node} was not named within {NAMED_S} s: {(cluster.get(node, '/v1/status') or {}).get('health')}")
        stage.say(f"{time.time() - since:.1f} s have passed")
        if then == "drain":
            stage.await_safe(node, stage.drain(node, patience_s=20))
        else:
            if then == "death":
                stage.sleep(0, 10)
                stage.kill(other)
            stage.sleep(max(LOST_FOR_S, since + STARVED_S - time.time()))
            health = wait_for(lambda: (cluster.get(node, "/v1/status") or {}).get("health"), NAMED_S) or {}
            stage.say(f"{node} is {health}")
            if then == "calm" and health.get("state") != "emptying":
                stage.flag("sick", f"{node} doesn't empty itself after {STARVED_S} s: {health}")
    stage.sleep(2)


def starved_and_busy(stage):
    """The node passes on far more news than its peers, since one of its clients listens to every ledger. That is not why it is slow."""
    prober = Prober(stage)

    async def listen():
        joins = ({"type": "join", "channel": number, "actor": ledger} for number, ledger in enumerate(stage.ledgers))
        await prober.open(prober.hello(), *joins, node=well_first(stage)[0])
        await asyncio.to_thread(starved, stage, "calm")

    prober.run(listen())


def emptying(stage):
    """The nodes that empty themselves, by one reading of the directory."""
    members = (stage.cluster.get(stage.nodes[-1], "/v1/cluster") or {}).get("members", [])
    return {it["identity"]["name"] for it in members if it["health"] == "emptying"}


def starved_together(stage, count, share, most_emptying):
    """Several nodes get the same, too small, part of a core. Few or none may empty themselves, and none lose its id or a connection."""
    stage.promise(None)
    if not wait_for(lambda: not any(is_named(stage, node) for node in stage.nodes), RETURNED_S, 1):
        return stage.flag("sick", f"a node is still sick after {RETURNED_S} s of rest: {emptying(stage)}")
    pids = [stage.cluster.processes[node].pid for node in stage.nodes[:count]]
    cores = share * sum(stage.background.map(partial(quota.cores_used, seconds=3), pids)) / len(pids)
    stage.harm(f"starve {' '.join(stage.nodes[:count])} with {cores:.3f} cores each")
    with contextlib.ExitStack() as limits:
        for pid in pids:
            limits.enter_context(quota.limited(pid, cores))
        end, most = time.time() + STARVED_S + NAMED_S, set()
        while time.time() < end:
            most = max(most, emptying(stage), key=len)
            time.sleep(0.2)
    stage.say(f"the most that emptied themselves at once: {sorted(most)}")
    if len(most) != most_emptying:
        stage.flag("sick", f"{sorted(most)} emptied themselves, where {most_emptying} should")
    stage.sleep(STARVED_S)


class Bursts(World):
    """Slow ledgers, and clients that each send one of them seconds of work at once, with more bytes than a door keeps."""

    def players(self):
        for key in self.keys:
            yield self.burst(ResumingClient, key)
            yield self.burst(PlainClient if self.plan.plain else ResumingClient, key)

    async def burst(self, kind, key):
        client = await self.client(kind, "burster", timed=False)
        channel = client.join(address_of(key), subscribe=False)
        filler = "x" * self.random.choice([0, 2000])
        for index in range(BURST):
            client.send(channel, "note", {"deed": "note", "to": "", "pad": 0, "filler": filler}, ask=self.random.random() < 0.5)
            if index % 200 == 0:
                await asyncio.sleep(0)


def bursts(stage):
    """Half of the nodes drain meanwhile. The bursts have a record of their own, in which no connection may break."""
    cluster, group = stage.cluster, f"burst{len(stage.episodes)}"
    plan = Plan(cluster.urls(), str(cluster.credentials), group, stage.random.getrandbits(32), 0, str(cluster.folder / f"{group}.record"))
    plan.ledgers, plan.turn_ms, plan.plain, plan.patience_s = 6, TURN_MS, bool(cluster.doors), DRAIN_S
    started, stop = threading.Event(), threading.Event()
    load = stage.background.submit(lambda: asyncio.run(Bursts(plan).run(started, stop)))
    if not started.wait(30):
        raise Missed(f"the slow ledgers did not open: {load.exception(60)}")
    home = stage.owner(address_of(plan.keys()[0]))
    stage.sleep(1, 2)
    nodes = [home, *(node for node in stage.nodes if node != home)][: len(stage.nodes) // 2]
    stage.retire_all({node: stage.drain(node) for node in nodes})
    stop.set()
    load.result()
    summary = verdict.judge_file(plan.record)
    stage.say(f"{summary.findings.checked['acknowledged']} acknowledged, {summary.findings.checked['sockets_moved']} sockets moved")
    stage.findings.merge(summary.findings)
    for broken in summary.breaks:
        stage.flag("connection_broke", f"{broken.client} at {broken.node}: {broken.why}")


CATALOGUE = {
    "deadline:calm": partial(deadline, with_death=False),
    "deadline:death": partial(deadline, with_death=True),
    "deadline:missed": deadline_missed,
    **{f"starved:{then}": partial(starved, then=then) for then in ("calm", "drain", "death")},
    "starved:busy": starved_and_busy,
    "bursts": bursts,
}
TOGETHER = {
    "starved:two": partial(starved_together, count=2, share=STARVED_SHARE, most_emptying=1),
    "starved:all": partial(starved_together, count=None, share=SHARE_OF_ALL, most_emptying=0),
}
