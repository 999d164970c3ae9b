"""Episodes in which a fault lands on a move that is parked at one of its phases."""

from functools import partial

from ..cluster.launcher import wait_for
from .stage import LOST_FOR_S, NO_NODE_LOST_S, NODE_LOST_S, OUTAGE_S, Missed

PHASES = ("prepared", "fenced", "transferred", "claiming", "claimed", "sockets")
FAULTS = [*(f"{verb}_{end}" for verb in ("kill", "pause", "cut") for end in ("source", "target")), "directory", "restart_all"]


def park(stage, phase):
    """Starts a move, and returns its source and target once it waits at `phase`."""
    cluster, actor = stage.cluster, stage.random.choice(stage.ledgers)
    source = stage.owner(actor)
    target = next(node for node in stage.nodes if node != source)
    holder = source if phase in ("prepared", "fenced", "sockets") else target
    stage.promise(None)
    cluster.order(holder, "park", {"phase": phase})
    if phase == "sockets":
        stage.drain(source)
    else:
        stage.background.submit(cluster.move, source, actor, target)
    parked = wait_for(lambda: (cluster.get(holder, "/v1/status") or {}).get("parked"), 20)
    if not parked:
        raise Missed(f"no move reached {phase} at {holder}")
    stage.say(f"parked {parked}")
    stage.findings.checked["faults_at_a_phase"] += 1
    return parked["source"], parked["target"]


def at_phase(stage, phase, fault):
    source, target = park(stage, phase)
    if fault == "directory":
        stage.fail_directory()
    elif fault == "restart_all":
        stage.kill_everything()
        return stage.spoil_disk(stage.random.choice([source, target]), "empty")
    else:
        verb, end = fault.split("_")
        node = source if end == "source" else target
        getattr(stage, verb)(node)
        if verb == "kill":
            stage.spoil_disk(node, "empty")
    stage.promise(NO_NODE_LOST_S if fault == "directory" else NODE_LOST_S)
    if phase == "sockets" and fault.endswith("target"):
        # Let go any sooner, the source would release its batch to a target that it can't know to be lost.
        # Meanwhile it is we who keep the batch frozen, so a client may give up on it; but no socket may die.
        stage.episode["silenced"] = [source]
        wait_for(lambda: not stage.cluster.is_member(target, source), NODE_LOST_S)
    stage.unpark()
    stage.sleep(OUTAGE_S if fault == "directory" else LOST_FOR_S)


def death_in_doubt(stage):
    """A claim is in doubt, its move is undone without the directory, and then one of its two nodes is lost."""
    node = stage.random.choice(park(stage, stage.random.choice(["transferred", "claiming"])))
    stage.fail_directory()
    stage.unpark()
    stage.sleep(0.3, 2.5)
    stage.kill(node)
    stage.spoil_disk(node, "empty")
    stage.sleep(0, 1)
    stage.restore_directory()
    stage.sleep(0, 4)


CATALOGUE = {f"{phase}:{fault}": partial(at_phase, phase=phase, fault=fault) for phase in PHASES for fault in FAULTS}
