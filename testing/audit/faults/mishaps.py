"""Ordinary work that meets one mishap: a stall, a copied machine, a missing file, or one node that has lost one thing."""

import asyncio

from ..cluster.launcher import wait_for
from ..cluster.network import CLIENTS, DIRECTORY, STORE
from .attacks import fresh
from .probes import NOTE, Prober
from .stage import DRAIN_S, LOST_FOR_S, NO_NODE_LOST_S, NODE_LOST_S, OUTAGE_S
from .stores import lose_store, regain_store
from .values import actors_on, fill

# Longer than the time between two sweeps of an actor's sessions.
SWEEP_S = 6
# Long enough for every node to read its credentials once.
TORN_S = 2.5
READERS, ROOM_CELLS, PAGES, PAGE_BYTES = 4, 2_400_000, 5, 1_000_000


def stall_after_safe(stage):
    """A node that said "safe" stalls until it is given up. It may be switched off at any time, so it must take nothing again."""
    cluster, (node, witness) = stage.cluster, stage.nodes[:2]

    def what_it_has():
        members = (cluster.get(witness, "/v1/cluster") or {}).get("members", [])
        return [it for it in members if it["shards"] and node in (it["identity"]["name"], *it["replicas"])]

    if not stage.await_safe(node, stage.drain(node)):
        return
    stage.say(f"pause {node}")
    cluster.pause(node)
    stage.sleep(OUTAGE_S)
    cluster.resume(node)
    if taken := wait_for(what_it_has, 2 * LOST_FOR_S):
        stage.flag("drain", f"{node} was safe, and after a stall it has shards or replicas again: {taken}")
    cluster.switch_off(node)
    cluster.replace_disk(node)
    stage.replaced.add(node)
    stage.sleep(2.5)


def busy_readers(stage):
    """Large, busy rooms move. Each has a reader who was quiet at its last snapshot, and has since read 5 MB at once."""
    prober, (home, door, target) = Prober(stage), stage.nodes[:3]
    rooms = actors_on(stage, home, "shared", READERS)

    async def client(room, backend):
        hello = prober.hello(backend=backend)
        until = await prober.open(hello, {"type": "join", "actor": room, "subscribe": False}, node=door)
        socket = prober.sockets[-1]

        async def ask(name, body):
            socket.send({"type": "ask", "name": name, "body": body})
            got = await until("answer", "failed", "closed", "error")
            prober.judge("closed", f"a client of {room}", got["type"] == "answer", str(got)[:200])

        return ask, socket

    async def play():
        readers, writers = [await client(room, False) for room in rooms], [await client(room, True) for room in rooms]
        await asyncio.sleep(SWEEP_S)
        for ask, _ in writers:
            await ask("open", {"id": "", "every_ms": 0, "cells": ROOM_CELLS})
            await ask("note", {**NOTE, "pad": 20_000})
        await asyncio.sleep(0.3)
        for _ in range(PAGES):
            for ask, _ in readers:
                await ask("note", {**NOTE, "pad": PAGE_BYTES})
            await asyncio.sleep(0.3)
        await asyncio.sleep(0.5)
        moves = asyncio.create_task(asyncio.to_thread(lambda: [stage.cluster.move(home, it, target, hold_ms=300) for it in rooms]))
        while not moves.done():
            for _, socket in writers:
                socket.send({"type": "tell", "name": "note", "body": NOTE})
            await asyncio.sleep(0.01)
        prober.judge("move", "the moves of large rooms", all(status == 200 for status, _ in moves.result()), moves.result())
        for ask, _ in readers:
            await ask("look", {})

    prober.run(play())
    # Asleep, they would count as garbage when the store's size is judged.
    for room in rooms:
        stage.cluster.delete(door, room)


def long_turn(stage):
    """A drain meets a turn of 3 s. It must let that finish: a second run would begin while the first still goes on."""
    prober, cluster, (home, door) = Prober(stage), stage.cluster, stage.nodes[:2]
    (chest,) = actors_on(stage, home, "chest", 1)

    async def play():
        answer = asyncio.create_task(fill(prober, chest, "long_turn", node=door))
        await asyncio.sleep(0.2)
        since = await asyncio.to_thread(stage.drain, home)
        prober.judge("unanswered", "a long turn in a drain", (await answer)["type"] == "answer", await answer)
        return since

    stage.retire(home, prober.run(play()))
    runs = {node: cluster.log(node).read_text(errors="replace").count(f"audit-long-turn {chest}\n") for node in cluster.names}
    prober.judge("two_owners", "the runs of one turn", sum(runs.values()) == 1, runs)


def handler_exits(stage):
    """A player's message ends its node's process. That may cost one restart, though the player then tries another node."""
    prober, (home, door, other) = Prober(stage), stage.nodes[:3]
    chests, subject = [actors_on(stage, node, "chest", 1)[0] for node in (home, other)], fresh(stage, "wrecker")
    stage.promise(NODE_LOST_S)
    stage.harm("end the process of", home)
    for chest in chests:
        got = prober.run(fill(prober, chest, "exit", node=door, subject=subject))
        prober.judge("bad_input", f"a turn that exits at {chest}", got.get("code") == "halted", got)
        stage.sleep(NO_NODE_LOST_S)
    got = prober.run(fill(prober, chests[1], "nothing", node=door))
    prober.judge("bad_input", "another player's message to that handler", got["type"] == "answer", got)
    stage.cluster.command("quarantine", "lift", chests[0], timeout_s=20)


def clone(stage):
    """A copy of a running machine boots at another address. The original must not notice."""
    node = stage.nodes[0]
    stage.harm(f"start a clone of {node}")
    with stage.cluster.clone(node):
        stage.sleep(2 * LOST_FOR_S)


def torn_key_file(stage):
    """The file with the tokens' key is half written for a while, as when a tool replaces it carelessly."""
    file = stage.cluster.credentials / "token.key"
    whole = file.read_bytes()
    stage.harm("tear token.key")
    file.write_bytes(whole[:-10])
    try:
        stage.sleep(TORN_S)
    finally:
        file.write_bytes(whole)
    stage.sleep(OUTAGE_S)


def backup_without_store(stage):
    """A backup to a folder is ordered while the store is away. It may fail, but it must hold up no drain."""
    lose_store(stage)
    url = f"file://{stage.cluster.disk(f'backup-{len(stage.episodes)}')}"
    command = stage.background.submit(stage.cluster.command, "backup", url, timeout_s=2 * DRAIN_S)
    stage.sleep(2)
    stage.retire(stage.nodes[0], stage.drain(stage.nodes[0]))
    regain_store(stage)
    stage.say(f"decant backup: {command.result()[0]}")


def coordinator_cut_from_store(stage):
    """The next on the ring can't reach the store. Its own sleepers may wait for that, and the dead node's actors may not."""
    node = stage.nodes[0]
    coordinator = stage.ring_after(node)[0]
    stage.promise(NODE_LOST_S, except_by_way_of=[STORE])
    stage.separate([coordinator], [STORE])
    stage.sleep(OUTAGE_S)
    stage.kill(node)
    stage.sleep(LOST_FOR_S)
    regain_store(stage)


def death_in_drain_with_cut(stage):
    """A draining node is switched off while another lacks the directory. Its clients may dial that one, and its doors be offered to it."""
    draining, other = stage.nodes[:2]
    stage.separate([other], [DIRECTORY])
    stage.sleep(0, NO_NODE_LOST_S)
    stage.drain(draining)
    stage.sleep(0, 0.8)
    stage.promise(NODE_LOST_S)
    stage.harm("switch off", draining)
    stage.cluster.switch_off(draining)
    stage.sleep(LOST_FOR_S + NO_NODE_LOST_S)


def cut_twice(stage):
    """A cut that is too short for a failover holds some pongs up. That must not slow the failover at the next cut."""
    node = stage.nodes[0]
    stage.promise(NODE_LOST_S)
    stage.cut(node, ["peers"])
    stage.sleep(0.7, 1)
    stage.rejoin([node], stage.cluster.names)
    stage.sleep(2.7)
    stage.cut(node, ["peers", DIRECTORY, CLIENTS])
    stage.sleep(LOST_FOR_S + NO_NODE_LOST_S)


EPISODES = (stall_after_safe, busy_readers, long_turn, handler_exits, clone, torn_key_file)
EPISODES += (backup_without_store, coordinator_cut_from_store, death_in_drain_with_cut)
CATALOGUE = {f"mishap:{episode.__name__}": episode for episode in EPISODES}
