"""Episodes with two versions of the game. A turn that the other one ran again would come out otherwise."""

import signal
import subprocess

from ..cluster.launcher import wait_for
from .stage import LOST_FOR_S, NODE_LOST_S, SETTLE_S, Missed


def replace(stage, node, version, change=""):
    """Drains a node, and starts it again with its disk and another version."""
    if stage.await_safe(node, stage.drain(node)):
        stage.cluster.kill(node)
        stage.replaced.add(node)
        start(stage, node, version, change)


def start(stage, node, version, change=""):
    stage.say(f"{node} gets version {version} {change}".strip())
    stage.cluster.versions[node], stage.cluster.changes[node] = version, change
    stage.mend()


def current(stage):
    return max(stage.cluster.versions.values())


def and_back(stage):
    """Every node gets the new version, and then the old one again."""
    old = current(stage)
    for version in (old + 1, old):
        for node in stage.nodes:
            replace(stage, node, version)


def death_midway(stage):
    """A node of each version dies while both have others, so nothing may wait for longer than usual."""
    new = current(stage) + 1
    for node in stage.nodes[:3]:
        replace(stage, node, new)
    for node in (stage.nodes[0], stage.nodes[3]):
        stage.promise(NODE_LOST_S)
        stage.kill(node)
        stage.spoil_disk(node, "empty")
        stage.sleep(LOST_FOR_S)
        stage.mend()
    for node in stage.nodes[3:]:
        replace(stage, node, new)


def give_a_busy_ledger(stage, canary):
    actor = stage.random.choice([ledger for ledger in stage.ledgers[1:] if ledger.startswith("shared/")])
    if not wait_for(lambda: stage.cluster.move(canary, actor, canary)[0] == 200 or stage.owner(actor) == canary, 20):
        raise Missed(f"{actor} did not move to {canary}")
    stage.sleep(1, 2)


def canary_dies(stage):
    """The only node of the new version dies with a busy ledger. That is one lost node, so nothing may wait for it."""
    canary, old = stage.nodes[0], current(stage)
    replace(stage, canary, old + 1)
    give_a_busy_ledger(stage, canary)
    stage.promise(NODE_LOST_S)
    stage.kill(canary)
    stage.sleep(LOST_FOR_S)
    expect_none_waiting(stage)
    start(stage, canary, old)


def canaries_die(stage):
    """Both nodes of the new version die at once, and return with the old. No ledger may wait for the new one."""
    cluster, canaries, old = stage.cluster, stage.nodes[:2], current(stage)
    for canary in canaries:
        replace(stage, canary, old + 1)
    give_a_busy_ledger(stage, canaries[0])
    stage.promise(None)
    stage.kill(*canaries)
    cluster.versions.update(dict.fromkeys(canaries, old))
    stage.start(*canaries)
    stage.sleep(LOST_FOR_S)
    expect_none_waiting(stage)


def clean_stop(stage):
    """Every node is stopped with signals, and all start with a new version. No actor may wait for the old one."""
    cluster, new = stage.cluster, current(stage) + 1
    stage.promise(None)
    stage.harm("SIGTERM, twice:", *stage.nodes)
    stage.episode["is_clean"] = True
    for pause_s in (stage.random.uniform(0.5, 5), 0):
        cluster.signal(signal.SIGTERM, *stage.nodes)
        stage.sleep(pause_s)
    for node in stage.nodes:
        try:
            cluster.processes[node].wait(SETTLE_S)
        except subprocess.TimeoutExpired:
            stage.flag("release", f"{node} still ran {SETTLE_S} s after its second signal")
    cluster.kill(*stage.nodes)
    cluster.versions = dict.fromkeys(stage.nodes, new)
    stage.mend()
    expect_none_waiting(stage)


def expect_none_waiting(stage):
    def stopped():
        return stage.cluster.command("actor", "list", "--stopped", "--json", timeout_s=30)

    stage.sleep(2)
    if not wait_for(lambda: stopped() == (0, ""), 20, every_s=1):
        stage.flag("release", f"actors still wait: {str(stopped())[:600]}")


CATALOGUE = {f"release:{episode.__name__}": episode for episode in (and_back, death_midway, canary_dies, clean_stop)}
# A standard run plays this with the later additions, so that old seeds keep their first episodes.
TOGETHER = {"release:canaries_die": canaries_die}
