"""The episodes. Each begins on a whole cluster, draws its details from the seed, and stays within the assumptions."""

import signal
import subprocess
import time
from functools import partial

from ..cluster.launcher import wait_for
from ..cluster.machine import etcd_urls
from ..cluster.network import CLIENTS, DIRECTORY, STORE
from .phases import death_in_doubt
from .stage import DRAIN_S, LOST_FOR_S, NO_NODE_LOST_S, NODE_LOST_S, OUTAGE_S

DISKS = ("kept", "empty", "old", "corrupt")


def drain(stage):
    nodes = stage.nodes[: stage.random.randint(1, 2)]
    orders = [stage.drain(node) for node in nodes]
    for node, since in zip(nodes, orders):
        stage.retire(node, since)
    stage.sleep(2.5)


def terminate(stage):
    node, cancelled = stage.nodes[:2]
    stage.drain(cancelled)
    stage.sleep(0, 0.4)
    stage.uncordon(cancelled)
    stage.say(f"SIGTERM {node}")
    stage.cluster.signal(signal.SIGTERM, node)
    try:
        if code := stage.cluster.processes[node].wait(DRAIN_S):
            stage.flag("drain", f"{node} exited with {code} after SIGTERM")
    except subprocess.TimeoutExpired:
        stage.flag("drain", f"{node} still ran {DRAIN_S} s after SIGTERM")
    stage.cluster.switch_off(node)
    stage.replaced.add(node)
    stage.sleep(2.5)


def moves(stage):
    """A to B to A to C, for the 4 MB ledger and two others."""
    for actor in (stage.ledgers[0], *stage.random.sample(stage.ledgers[1:], 2)):
        home = stage.owner(actor)
        away = [node for node in stage.nodes if node != home]
        for target in (away[0], home, away[1]):
            status, answer = stage.cluster.move(stage.random.choice(stage.nodes), actor, target)
            stage.say(f"move {actor} to {target}: {status} {answer}")
            if status == 200 and answer["node"] != target or status not in (200, 409):
                stage.flag("move", f"the move of {actor} to {target} was met with {status} {answer}")


def kill(stage, disk):
    node = stage.nodes[0]
    old = stage.old_disk(node)
    stage.sleep(1)
    stage.promise(NODE_LOST_S)
    stage.kill(node)
    stage.spoil_disk(node, disk, old)
    stage.sleep(stage.random.choice([0, 1.5, LOST_FOR_S]))


def pause(stage):
    stage.promise(NODE_LOST_S)
    stage.pause(stage.nodes[0])
    stage.sleep(*stage.random.choice([(1, 2.5), (LOST_FOR_S, LOST_FOR_S)]))


def cut(stage, ways):
    reach = stage.random.choice([("peers",), ("peers", DIRECTORY), ("peers", DIRECTORY, CLIENTS)])
    stage.promise(NODE_LOST_S)
    stage.cut(stage.nodes[0], reach, **ways)
    stage.sleep(LOST_FOR_S)


def cut_pair(stage):
    """Neither is given up, and what passes between them waits."""
    stage.promise(None)
    stage.separate(stage.nodes[:1], stage.nodes[1:2])
    stage.sleep(10)
    stage.cluster.network.heal()
    stage.promise(NODE_LOST_S)


def cut_from_directory(stage):
    stage.separate(stage.nodes[: stage.random.randint(1, 3)], [DIRECTORY])
    stage.sleep(OUTAGE_S)


def expect_no_move(stage, actor, home):
    status, answer = stage.cluster.move(home, actor, next(node for node in stage.nodes if node != home))
    stage.say(f"move {actor}: {status} {answer}")
    if status != 409 or answer["detail"]["refusal"] != "directory_unreachable":
        stage.flag("move", f"a move {OUTAGE_S} s into an outage was met with {status} {answer}")


def outage(stage):
    actor = stage.random.choice(stage.ledgers)
    home = stage.owner(actor)
    stage.fail_directory()
    stage.sleep(OUTAGE_S)
    expect_no_move(stage, actor, home)


def directory_lost(stage):
    """Every member of etcd loses its disk, and the runbook's steps are taken. To the players that is an outage."""
    cluster, actor = stage.cluster, stage.random.choice(stage.ledgers)
    stage.harm("empty the directory's members")
    cluster.kill(*cluster.members)
    for member in cluster.members:
        cluster.replace_disk(member)
    stage.sleep(0, OUTAGE_S)
    stage.restore_directory()
    stage.sleep(OUTAGE_S)
    expect_no_move(stage, actor, stage.owner(actor))
    code, text = cluster.command("directory", "recover", "--etcd", ",".join(etcd_urls(cluster.members.values())), timeout_s=60)
    stage.say(f"decant directory recover: {code}")
    if code != 0:
        stage.flag("unsettled", f"the directory was not recovered: {text}")
    stage.mend()
    stage.retire(stage.nodes[0], stage.drain(stage.nodes[0]))
    stage.sleep(1)


def drain_through_outage(stage):
    node = stage.nodes[0]
    stage.drain(node)
    stage.sleep(0, 0.6)
    stage.fail_directory()
    stage.sleep(OUTAGE_S)
    stage.restore_directory()
    stage.retire(node, time.time())
    stage.sleep(1)


def drain_too_many(stage):
    """Two nodes can't keep three replicas, so some drain must be refused or say that it is blocked."""
    nodes = stage.nodes[2:]
    refused = [node for node in nodes if stage.cluster.order(node, "drain")[0] == 409]

    def blocked():
        return [drain["blocked"] for drain in map(stage.drain_status, nodes) if drain and drain["blocked"]]

    reasons = refused or wait_for(blocked, 5)
    stage.say(f"drain {' '.join(nodes)}: held up by {reasons}")
    if not reasons:
        stage.flag("drain", f"nothing was said to block them: {list(map(stage.drain_status, nodes))}")
    stage.sleep(2)


def drain_with_cut(stage, what):
    """A drain ends in time, and then not even a node with a stale view depends on it."""
    node, other = stage.nodes[:2]
    if what == "directory":
        stage.separate([other], [DIRECTORY])
    elif what == "pair":
        stage.promise(None)
        stage.separate([node], [other])
    else:
        stage.promise(None)
        stage.harm("lose 1% of all packets")
        stage.cluster.network.lose(1)
    stage.sleep(0, 2)
    stage.retire(node, stage.drain(node))
    stage.sleep(3)


def death_with_cut(stage, what):
    """The directory works, but one survivor can't reach it, or can't reach another survivor."""
    node, one, another = stage.nodes[:3]
    stage.promise(NODE_LOST_S if what == "directory" else None)
    stage.separate([one], [DIRECTORY if what == "directory" else another])
    stage.sleep(0, 2)
    stage.kill(node)
    stage.sleep(LOST_FOR_S)


def coordinator_cut(stage):
    """The survivor that can't reach the directory is the next on the ring of ids, which should recover the dead node."""
    node = stage.nodes[0]
    stage.promise(NODE_LOST_S)
    stage.separate(stage.ring_after(node)[:1], [DIRECTORY])
    stage.sleep(0, 2)
    stage.kill(node)
    stage.sleep(LOST_FOR_S)


def death_with_member(stage):
    """One member of the directory freezes, which is no outage, and a node dies."""
    member = stage.random.choice(list(stage.cluster.members))
    stage.harm(f"pause {member}")
    stage.cluster.pause(member)
    stage.sleep(OUTAGE_S)
    stage.promise(NODE_LOST_S)
    stage.kill(stage.nodes[0])
    stage.sleep(LOST_FOR_S)


def pause_many(stage):
    """Freezes of about the failure timeout, of any number of nodes, so that they give each other up on waking."""
    stage.promise(None)
    for _ in range(4):
        nodes = stage.random.sample(stage.nodes, stage.random.randint(2, len(stage.nodes)))
        stage.pause(*nodes)
        stage.sleep(1, 2.2)
        stage.cluster.resume(*nodes)
        stage.sleep(0, 1)


def death_in_outage(stage):
    node = stage.nodes[0]
    stage.fail_directory()
    stage.sleep(0, 1)
    stage.promise(NO_NODE_LOST_S, except_by_way_of=[node])
    stage.kill(node)
    stage.sleep(OUTAGE_S)
    stage.restore_directory()
    stage.promise(None)
    wait_for(lambda: (stage.cluster.get(stage.nodes[1], "/v1/cluster") or {}).get("directory_reachable"), 20)
    stage.promise(NODE_LOST_S)
    stage.sleep(LOST_FOR_S)


def death_in_drain(stage):
    draining, other = stage.nodes[:2]
    since = stage.drain(draining)
    stage.sleep(0, 0.8)
    stage.promise(NODE_LOST_S)
    stage.kill(other)
    stage.spoil_disk(other, "empty")
    # The dead node may have been taking sockets that were already released.
    stage.episode["victims"].append(draining)
    stage.retire(draining, since)
    stage.sleep(4)


def death_after_drain(stage):
    """If anything still depended on the drained disk, this is the second one lost."""
    drained, other = stage.nodes[:2]
    stage.retire(drained, stage.drain(drained))
    stage.promise(NODE_LOST_S)
    stage.kill(other)
    stage.spoil_disk(other, "empty")
    stage.sleep(LOST_FOR_S)


def death_after_uncordon(stage):
    """A node whose log stood still while it was drained dies just after it is taken back. It was idle, not overloaded."""
    node = stage.nodes[0]
    stage.await_safe(node, stage.drain(node))
    stage.sleep(5)
    stage.uncordon(node)
    stage.sleep(2)
    stage.promise(NODE_LOST_S)
    stage.kill_a_taker_of_doors(node, witness=stage.nodes[1])
    stage.sleep(LOST_FOR_S)


def death_in_recovery(stage):
    """The first may be back, with a spoiled disk and eager to vote, by the time that the second dies."""
    first, second = stage.nodes[:2]
    old = stage.old_disk(first)
    stage.sleep(0.5)
    stage.promise(None)
    stage.kill(first)
    stage.spoil_disk(first, stage.random.choice(DISKS[1:]), old)
    if stage.random.random() < 0.5:
        stage.start(first)
    stage.sleep(0, 2.6)
    stage.kill(second)
    stage.sleep(0, 3)


def hiccup_in_outage(stage):
    """Nobody can be given up without the directory, so a node that comes back by itself must simply go on."""
    node = stage.nodes[0]
    stage.fail_directory()
    stage.promise(NO_NODE_LOST_S, except_by_way_of=[node])
    if stage.cluster.network.isolated and stage.random.random() < 0.5:
        stage.cut(node, ("peers",))
    else:
        stage.pause(node)
    stage.sleep(2, 3)
    stage.cluster.network.heal()
    stage.cluster.resume(node)
    stage.promise(NODE_LOST_S)
    stage.sleep(LOST_FOR_S)


def restart_all(stage):
    """Everything at once, in mid-drain, and one disk may come back the worse for it."""
    draining, unlucky = stage.nodes[0], stage.random.choice(stage.nodes)
    disk = stage.random.choice(DISKS)
    old = stage.old_disk(unlucky)
    stage.drain(draining)
    stage.sleep(0, 0.8)
    stage.promise(None)
    stage.kill_everything()
    stage.spoil_disk(unlucky, disk, old)
    names = [*stage.nodes, *stage.cluster.members]
    for name in stage.random.sample(names, len(names)):
        stage.start(name)
        stage.sleep(0, 0.4)


def storm(stage):
    """Faults that overlap freely. No time is promised, and only one disk is spoiled, unless it was called safe."""
    cluster, random = stage.cluster, stage.random
    unlucky, disk = stage.nodes[0], random.choice(DISKS)
    old = stage.old_disk(unlucky)
    stage.promise(None)
    stage.episode["victims"] += stage.nodes
    for _ in range(14):
        node, other = random.sample(stage.nodes, 2)
        step = random.choice(["kill", "kill", "pause", "cut", "split", "drain", "drain", "move", "directory", STORE, "ease", "ease"])
        actor = random.choice(stage.ledgers)
        if step == "ease":
            stage.say("ease")
            cluster.network.heal()
            cluster.resume(*cluster.paused)
            cluster.start(*cluster.members, *cluster.names)
        elif step == "directory" and all(member in cluster.processes for member in cluster.members):
            stage.fail_directory()
        elif step == STORE:
            stage.harm("pause the store")
            cluster.pause(STORE)
        elif node not in cluster.running():
            cluster.resume(node)
            stage.start(node)
        elif step == "kill":
            stage.kill(node)
            if node == unlucky:
                stage.spoil_disk(node, disk, old)
                unlucky = None
        elif step == "pause":
            stage.pause(node)
        elif step == "cut" and cluster.network.isolated:
            stage.cut(node, ("peers",), hearing=random.random() < 0.5)
        elif step == "split" and cluster.network.isolated:
            stage.separate([node, other], sorted(set(stage.nodes) - {node, other}))
        elif step == "drain":
            stage.say(f"drain {node}")
            stage.background.submit(cluster.order, node, "drain")
        elif step == "move":
            stage.say(f"move {actor} to {other}")
            stage.background.submit(cluster.move, node, actor, other, 3)
        stage.sleep(0, 1.5)


SINGLE = (drain, drain_too_many, terminate, moves, pause, cut_pair, cut_from_directory, outage, directory_lost)
OVERLAPPING = (
    *(drain_through_outage, hiccup_in_outage, death_in_outage, death_in_doubt, death_with_member),
    *(death_in_drain, death_after_drain, death_in_recovery, pause_many, restart_all, storm, coordinator_cut),
    death_after_uncordon,
)
CATALOGUE = {
    **{episode.__name__: episode for episode in (*SINGLE, *OVERLAPPING)},
    **{f"kill:{disk}": partial(kill, disk=disk) for disk in DISKS},
    **{f"drain_with_cut:{what}": partial(drain_with_cut, what=what) for what in ("directory", "pair", "loss")},
    **{f"death_with_cut:{what}": partial(death_with_cut, what=what) for what in ("directory", "pair")},
    "cut:both_ways": partial(cut, ways={}),
    "cut:mute": partial(cut, ways={"hearing": False}),
    "cut:deaf": partial(cut, ways={"sending": False}),
}
