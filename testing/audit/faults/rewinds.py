"""Episodes of the other families, aimed at a match. The load's matches also meet all other episodes, but only by chance."""

from functools import partial

from ..cluster.launcher import wait_for
from . import episodes, phases
from .stage import SETTLE_S, Missed

AIMED = (
    *("drain", "terminate", "moves", "kill:kept", "kill:empty", "pause", "cut:both_ways", "cut:mute", "cut:deaf"),
    *("death_in_outage", "hiccup_in_outage", "death_in_doubt", "death_in_recovery"),
)
PHASES = [name for name in phases.CATALOGUE if name.startswith(("fenced", "claim")) and "cut" not in name]


def at_a_match(stage, episode):
    """Episodes take their actors from the ledgers, and harm the first of the nodes first."""
    owner = stage.owner(stage.random.choice(stage.matches))
    stage.nodes.sort(key=lambda node: node != owner)
    ledgers, stage.ledgers = stage.ledgers, stage.matches
    try:
        episode(stage)
    finally:
        stage.ledgers = ledgers


def twice(stage):
    """The node that has recovered a match dies too, before its clients can have caught up."""
    match = stage.random.choice(stage.matches)
    first = stage.owner(match)
    stage.promise(None)
    stage.kill(first)
    second = wait_for(lambda: (owner := stage.owner(match)) != first and owner, SETTLE_S)
    if not second:
        raise Missed(f"{match} was not recovered")
    stage.sleep(0, stage.random.choice([0.05, 3]))
    stage.kill(second)
    stage.sleep(0, 3)


ORIGINALS = {**episodes.CATALOGUE, **phases.CATALOGUE}
CATALOGUE = {f"match:{name}": partial(at_a_match, episode=ORIGINALS[name]) for name in (*AIMED, *PHASES)}
CATALOGUE["match:twice"] = twice
ALWAYS = [f"match:{name}" for name in ("drain", "moves", "kill:empty", "pause", "cut:mute", "claimed:kill_target", "twice")]
