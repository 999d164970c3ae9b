"""Episodes of the other families, aimed at a match. The load's matches also meet all other episodes, but only by chance."""

import asyncio
from functools import partial

from ..check import verdict
from ..client.matches import Matches, MatchPlan
from ..client.session import ResumingClient
from ..cluster.launcher import wait_for
from . import episodes, phases
from .stage import LOST_FOR_S, NODE_LOST_S, SETTLE_S, Missed

AIMED = (
    *("drain", "terminate", "moves", "kill:kept", "kill:empty", "pause", "cut:both_ways", "cut:mute", "cut:deaf"),
    *("death_in_outage", "hiccup_in_outage", "death_in_doubt", "death_in_recovery"),
)
PHASES = [name for name in phases.CATALOGUE if name.startswith(("fenced", "claim")) and "cut" not in name]
NEWBORN = 40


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


def newborn(stage):
    """New matches are joined, and one node dies before any of them has had a turn. They have a record of their own."""
    cluster, group, node = stage.cluster, f"newborn{len(stage.episodes)}", stage.nodes[0]
    plan = MatchPlan(cluster.urls(), str(cluster.credentials), group, stage.random.getrandbits(32), 0, str(cluster.folder / f"{group}.record"))

    async def play(world):
        clock = asyncio.create_task(world.keep_time())
        shelf = await world.shelf()
        clients = [await world.client(ResumingClient, "visitor") for _ in range(NEWBORN)]
        channels = [client.join(f"match/{client.name}-m", True) for client in clients]
        await world.until(world.quiet, NODE_LOST_S)
        stage.promise(NODE_LOST_S)
        await asyncio.to_thread(stage.kill, node)
        for client, channel in zip(clients, channels):
            for name, body in (("open", {"every_ms": 0, "cells": 4}), ("close", {}), ("collect", {"after": 0})):
                client.send(channel, name, body)
        await asyncio.sleep(LOST_FOR_S)
        clock.cancel()
        for client in (shelf, *clients):
            client.finish()
        world.record.write("", "end", {})
        world.record.file.close()

    asyncio.run(play(Matches(plan)))
    summary = verdict.judge_file(plan.record)
    verdict.judge_rewinds(summary, [{**stage.episode, "end": float("inf")}])
    stage.say(f"{len(summary.rewinds)} of {NEWBORN} were rewound")
    stage.findings.merge(summary.findings)


ORIGINALS = {**episodes.CATALOGUE, **phases.CATALOGUE}
CATALOGUE = {f"match:{name}": partial(at_a_match, episode=ORIGINALS[name]) for name in (*AIMED, *PHASES)}
CATALOGUE.update({"match:twice": twice, "match:newborn": newborn})
ALWAYS = [f"match:{name}" for name in ("drain", "moves", "kill:empty", "pause", "cut:mute", "claimed:kill_target", "twice", "newborn")]
