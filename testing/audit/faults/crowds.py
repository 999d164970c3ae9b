"""Episodes in which drains wait: for each other, or for clients."""

import asyncio
import time
from functools import partial

from ..cluster.launcher import wait_for
from .probes import NOTE, Prober
from .stage import DRAIN_S, LOST_FOR_S, NODE_LOST_S, OUTAGE_S


def crowd(stage, trouble):
    """All but three nodes drain. Their orders come in a burst, or just too far apart for one."""
    nodes, orders = stage.nodes[3:], {}
    for node in nodes:
        orders[node] = stage.drain(node)
        stage.sleep(stage.random.choice([0, 0.05, 0.15, 0.4]))
    if (health := stage.cluster.health(nodes[0])) != [200, 503]:
        stage.flag("drain", f"/healthz and /readyz of {nodes[0]}, which drains, gave {health}")
    if trouble == "cancel":
        stage.uncordon(nodes[0])
        stage.sleep(0, 0.5)
        orders[nodes[0]] = stage.drain(nodes[0])
    elif trouble == "death":
        # The first, since no other drain can have sent it sockets.
        stage.promise(NODE_LOST_S)
        stage.kill(nodes[0])
        stage.spoil_disk(nodes[0], "empty")
        del orders[nodes[0]]
    elif trouble == "directory":
        since = time.time()
        stage.fail_directory()
        stage.sleep(OUTAGE_S)
        if (health := stage.cluster.health(stage.nodes[0])) != [200, 200]:
            stage.flag("failed_over", f"/healthz and /readyz of {stage.nodes[0]} gave {health} in an outage")
        stage.restore_directory()
        orders = {node: order + time.time() - since for node, order in orders.items()}
    stage.retire_all(orders)
    stage.sleep(2.5)


def held_up(stage):
    """Plain clients on two nodes' own addresses hold both drains up. A third node dies, and is replaced in time."""
    prober, nodes, victim = Prober(stage), stage.nodes[:2], stage.nodes[2]

    def says_why(node):
        return "can't hand over" in ((stage.drain_status(node) or {}).get("blocked") or "")

    def drain_and_kill():
        for node in nodes:
            stage.drain(node)
        if not wait_for(lambda: all(map(says_why, nodes)), DRAIN_S):
            stage.flag("drain", f"nothing was said of the plain clients: {list(map(stage.drain_status, nodes))}")
        stage.promise(NODE_LOST_S)
        stage.kill(victim)
        stage.sleep(LOST_FOR_S)

    async def stay():
        join = {"type": "join", "actor": "ledger/probed", "subscribe": False}
        ears = [await prober.open(prober.hello(), join, node=node) for node in nodes]
        for until in ears:
            await until("joined")
        await asyncio.to_thread(drain_and_kill)
        for node, socket, until in zip(nodes, prober.sockets, ears):
            status = stage.drain_status(node)
            prober.judge("drain", f"{node}, with a plain client", status and not status["safe"], status)
            socket.send({"type": "ask", "name": "note", "body": NOTE})
            got = await until("answer", "closed", "error")
            prober.judge("connection_broke", f"a plain client at {node}", got["type"] == "answer", got)

    prober.run(stay())
    stage.retire_all(dict.fromkeys(nodes, time.time()))
    stage.sleep(1)


def roll(stage):
    """Two batches of two, by the operator's command, which waits for the cluster to settle after each."""
    nodes = stage.nodes[:4]
    since = time.time()
    # Earlier episodes may have killed one node so often that status rightly calls it a problem.
    options = ("--batch", "2", "--no-restart", "--exec", "true", "--despite", "restarting")
    code, text = stage.cluster.command("roll", *nodes, *options, timeout_s=2 * DRAIN_S)
    stage.say(f"roll {' '.join(nodes)}: {code} after {time.time() - since:.1f} s")
    if code == 0:
        stage.findings.checked["drains"] += len(nodes)
    else:
        stage.flag("drain", f"the roll ended with {code}: {text}")


CATALOGUE = {
    **{f"crowd:{trouble}": partial(crowd, trouble=trouble) for trouble in ("calm", "cancel", "death", "directory")},
    "held_up": held_up,
    "roll": roll,
}
