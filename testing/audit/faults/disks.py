"""Disks that have lost nothing, but refuse a call or are slow. No turn may be lost for that, whatever the operator is told or does."""

import contextlib
import re
import time
from functools import partial

from ..cluster.launcher import wait_for
from ..cluster.network import STORE
from .damage import look, look_at_all
from .probes import Prober
from .stage import LOST_FOR_S, SETTLE_S, Missed
from .stores import lose_store, regain_store

# Longer than the 10 s after which a recovery names the replicas whose reads hang.
SLOW_FOR_S = 14


@contextlib.contextmanager
def faulty(stage, nodes, fault):
    cluster = stage.cluster

    def hits():
        return sum(cluster.log(node).read_bytes().count(b"audit-disk-fault") for node in nodes)

    before = hits()
    stage.harm(f"disks with the fault '{fault}' at {' '.join(nodes)}")
    for node in nodes:
        cluster.disk_fault(node).write_text(fault)
    try:
        yield
    finally:
        for node in nodes:
            cluster.disk_fault(node).unlink()
    stage.say(f"the disks are sound, after {hits() - before} faults")
    if hits() == before:
        raise Missed(f"no disk of {nodes} met its fault")


def salvages_advised(stage):
    return sorted(set(re.findall(r"`decant salvage (\S+?)`", stage.cluster.command("status", timeout_s=20)[1])))


def expect_no_advice_to_salvage(stage, for_s):
    if names := wait_for(partial(salvages_advised, stage), for_s, every_s=1):
        stage.flag("restarted_empty", f"`decant status` advises a salvage of {names}, though their logs are whole")


def refused_at_start(stage, fault):
    """All nodes stop with turns that only their logs have. At their first start the disks refuse a call, and at the second all is well."""
    lose_store(stage)
    stage.sleep(2)
    stage.promise(None)
    stage.kill(*stage.nodes)
    stage.restore_store()
    with faulty(stage, stage.nodes, fault):
        stage.start(*stage.nodes)
        expect_no_advice_to_salvage(stage, LOST_FOR_S)
        stage.kill(*stage.nodes)


def slow_replicas(stage):
    """A node dies with its disk, and its replicas take seconds for each read. An impatient operator salvages it, which must discard nothing."""
    node, *others = stage.nodes
    lose_store(stage)
    stage.sleep(2)
    stage.promise(None)
    with faulty(stage, others, "slow"):
        stage.kill(node)
        stage.spoil_disk(node, "empty")
        stage.restore_store()
        expect_no_advice_to_salvage(stage, SLOW_FOR_S)
        command = stage.background.submit(stage.cluster.command, "salvage", node, timeout_s=SETTLE_S)
        stage.sleep(LOST_FOR_S)
    stage.say(f"decant salvage {node}: {command.result()}")
    # A read that has begun stays slow.
    stage.sleep(4)
    regain_store(stage)


def salvage_from_a_slow_replica(stage):
    """After the load, a log loses two disks. The third is slow, and has turns that the store lacks. A salvage must keep those."""
    cluster, prober = stage.cluster, Prober(stage)
    if not wait_for(cluster.settled, SETTLE_S):
        return stage.flag("unsettled", f"the cluster was not whole {SETTLE_S} s after a salvage")
    # Every node makes a checkpoint meanwhile.
    time.sleep(3)
    node = stage.owner(stage.ledgers[0])
    members = cluster.get(node, "/v1/cluster")["members"]
    lost, kept = (name for it in members if it["identity"]["name"] == node for name in it["replicas"] if name != node)
    look(stage)
    cluster.kill(STORE)
    turns = {actor: n for actor, n in prober.run(prober.turns(stage.ledgers)).items() if n}
    # The third replica has them too by then.
    time.sleep(1)
    with faulty(stage, [kept], "slow"):
        cluster.kill(node, lost)
        for name in (node, lost):
            cluster.replace_disk(name)
        stage.restore_store()
        cluster.start(node, lost)
        if not wait_for(lambda: node in salvages_advised(stage), SETTLE_S, every_s=1):
            return stage.flag("restarted_empty", f"no salvage of {node} is advised: {cluster.command('status', timeout_s=20)}")
        command = stage.background.submit(cluster.command, "salvage", *salvages_advised(stage), timeout_s=2 * SETTLE_S)
        time.sleep(SLOW_FOR_S)
    (code, text), after = command.result(), look_at_all(stage)
    print(f"decant salvage {node}, from a slow replica: {code}", flush=True)
    if code != 0 or not after:
        return stage.flag("restarted_empty", f"a salvage ended with {code}: {text} {cluster.command('status', timeout_s=20)}")
    stage.findings.checked["turns_only_in_logs_at_a_salvage"] += len(turns)
    for actor, n in turns.items():
        if after[actor]["entries"] < n:
            stage.flag("lost", f"{actor} ran turn {n}, and after a salvage from a slow replica it stands at {after[actor]}")


CATALOGUE = {f"disk:{fault}_refused": partial(refused_at_start, fault=fault) for fault in ("sync", "read")}
CATALOGUE["disk:slow_replicas"] = slow_replicas
