"""Episodes with a hostile player. The load's clients are the bystanders, and keep their usual promises."""

import asyncio
import collections
import os
import socket as sockets
from urllib.parse import urlsplit

from .probes import NOTE, Prober
from .stage import LOST_FOR_S, NODE_LOST_S

# The defaults of docs/configuration.md.
CONNECTIONS, SESSIONS, STUCK_TURN_S = 16, 128, 5


def fresh(stage, name):
    return f"{name}-{len(stage.episodes)}"


def greedy(stage):
    """One subject asks for more connections than it may have, and is then banned."""
    prober, subject, node = Prober(stage), fresh(stage, "greedy"), stage.nodes[0]

    async def attack():
        ears = [await prober.open(prober.hello(subject), node=node) for _ in range(2 * CONNECTIONS)]
        firsts = [await until("welcome", "error") for until in ears]
        got = collections.Counter(frame.get("code", frame["type"]) for frame in firsts)
        prober.judge("access", "twice the connections", got == {"welcome": CONNECTIONS, "limited": CONNECTIONS}, got)
        code, text = await asyncio.to_thread(stage.cluster.command, "ban", subject, timeout_s=20)
        prober.judge("access", "a ban", code == 0, text)
        for until, first in zip(ears, firsts):
            if first["type"] == "welcome":
                prober.judge("access", "a banned connection", (last := await until())["type"] == "hangup", last)
        for other in stage.nodes:
            got = await (await prober.open(prober.hello(subject), node=other))("welcome", "error")
            prober.judge("access", f"a banned login at {other}", got.get("code") == "denied", got)

    prober.run(attack())


def absent(stage):
    """A player leaves all the sessions that it may have in one ledger, and broadcasts 2 MB to them. Then the ledger's node dies."""
    prober, subject = Prober(stage), fresh(stage, "absent")
    join = {"type": "join", "actor": f"{stage.random.choice(['ledger', 'shared'])}/{subject}", "subscribe": True}

    async def ask(patience_s, *bodies):
        until = await prober.open(prober.hello(), {**join, "subscribe": False})
        for body in bodies:
            prober.sockets[-1].send({"type": "ask", "name": "note", "body": body})
            got = await until("answer", "failed", "closed", "error", patience_s=patience_s)
            prober.judge("unanswered", f"a note to {join['actor']}", got["type"] == "answer", str(got)[:200])
        return got.get("body", {}).get("n")

    async def attack():
        for node in stage.nodes:
            for _ in range(SESSIONS // 64):
                hello = prober.hello(subject, session=os.urandom(8).hex(), epoch=1)
                until = await prober.open(hello, *({**join, "channel": number} for number in range(64)), node=node)
                for _ in range(64):
                    await until("joined", "closed")
                prober.sockets[-1].abort()
        return await ask(NODE_LOST_S, *[{**NOTE, "to": "x" * 50_000}] * 40)

    before = prober.run(attack())
    stage.promise(NODE_LOST_S)
    stage.kill(stage.owner(join["actor"]))
    after = prober.run(ask(NODE_LOST_S, NOTE))
    prober.judge("wrong_state", "a ledger with absent members", before and after == before + 1, (before, after))
    stage.sleep(2)


def strangers(stage):
    """Connections that say nothing, or nonsense, come to every door while a node drains."""
    held = []
    for url in stage.cluster.urls() + [stage.cluster.url(stage.nodes[0])]:
        for index in range(100):
            held.append(sockets.create_connection((urlsplit(url).hostname, urlsplit(url).port), 5))
            held[-1].send([b"", b"\x16\x03\x01\x3f\xff", os.urandom(2000)][index % 3])
    stage.harm(f"{len(held)} strangers")
    stage.retire(stage.nodes[0], stage.drain(stage.nodes[0]))
    for connection in held:
        connection.close()
    stage.sleep(1)


def hung_turn(stage):
    """A turn never ends, on a node that is told to drain. Only its sender may notice."""
    prober, actor = Prober(stage), f"{stage.random.choice(['ledger', 'shared'])}/{fresh(stage, 'hung')}"
    asks = [{"type": "ask", "name": "note", "body": {**NOTE, "deed": deed}} for deed in ("note", "hang")]
    orders = {}

    async def attack():
        home = stage.owner(actor)
        door = next(node for node in stage.nodes if node != home)
        until = await prober.open(prober.hello(), {"type": "join", "actor": actor, "subscribe": False}, asks[0], node=door)
        first = await until("answer")
        prober.sockets[-1].send(asks[1])
        stage.harm(f"hang {actor} on {home}")
        await asyncio.sleep(0.5)
        orders[home] = stage.drain(home)
        got = await until("answer", "failed", "closed", "error", patience_s=STUCK_TURN_S + LOST_FOR_S)
        prober.judge("bad_input", "a turn that hangs", got["type"] == "failed", got)
        code, text = await asyncio.to_thread(stage.cluster.command, "quarantine", "lift", actor, timeout_s=20)
        prober.judge("bad_input", "lifting a quarantine", code == 0, text)
        await asyncio.sleep(1)
        prober.sockets[-1].send(asks[0])
        got = await until("answer", "failed", "closed", "error")
        prober.judge("wrong_state", "a ledger after a hung turn", got.get("body", {}).get("n") == first["body"]["n"] + 1, got)

    prober.run(attack())
    stage.retire_all(orders)


CATALOGUE = {f"attack:{episode.__name__}": episode for episode in (greedy, absent, strangers, hung_turn)}
