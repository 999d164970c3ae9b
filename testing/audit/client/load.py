"""One process's share of the load: a group of ledgers that write only to each other, and their clients.

Each ledger has a witness, a resuming client that subscribes before anything happens and so is told its whole history.
"""

import asyncio
import contextlib
import json
import logging
import os
import random
import time
from dataclasses import dataclass

from . import token, websocket
from .session import PlainClient, ResumingClient

# What a note makes its ledger do, how often, and how many further entries that must lead to.
DEEDS = {
    **{"note": (76, 0), "send": (8, 1), "query": (3, 2), "spark": (2, 1), "work": (3, 1), "arm": (3, 1)},
    **{"count": (3, 1), "snooze": (1, 1)},
}
# So many that each is idle for seconds between its letters.
SLEEPERS = 200
MOST_UNANSWERED = 200
# A process of the load has stalled if it looks at its clock this late. It is steady once it hasn't for a second.
STALL_S, STEADY_S = 0.4, 1
LARGE_CELLS = 1 << 20
# The kinds, by the last letter of a key.
KINDS = {"r": "shared", "m": "match"}
# What the slow ledgers take, by their place in a group. Those at even places have shared collections.
SLOW = {2: {"turn_ms": 4}, 3: {"turn_ms": 4}, 4: {"save_ms": 30}, 5: {"save_ms": 4}, 6: {"turn_ms": 4, "save_ms": 30}}


def key_of(name, index):
    """A key that ends in "r" is that of a ledger with shared collections. Every other one is, from the first on."""
    return f"{name}{index}{'' if index % 2 else 'r'}"


def address_of(key):
    return f"{KINDS.get(key[-1], 'ledger')}/{key}"


@dataclass
class Plan:
    doors: list
    credentials: str
    group: str
    seed: int
    rate: float
    record: str
    ledgers: int = 24
    jars: int = 0
    large_ledger: bool = False
    slow_ledgers: bool = False
    turn_ms: int = 0
    plain: bool = True
    quirks: bool = True
    patience_s: float = 45

    def world(self):
        return World(self)

    def keys(self):
        return [key_of(f"{self.group}-", index) for index in range(self.ledgers)]


class Record:
    """Lines of `[time, client, event, data]`. What a door said is kept as it came."""

    def __init__(self, path):
        self.file = open(path, "w", buffering=1 << 20)

    def write(self, client, event, data):
        self.write_text(client, event, json.dumps(data, separators=(",", ":")))

    def write_text(self, client, event, text):
        self.file.write(f'[{time.time():.4f},"{client}","{event}",{text}]\n')


class World:
    def __init__(self, plan):
        self.plan, self.doors = plan, plan.doors
        self.random = random.Random(f"{plan.seed}/{plan.group}")
        self.tls = websocket.trusting(f"{plan.credentials}/ca.pem")
        self.secret = token.secret_in(plan.credentials)
        self.record = Record(plan.record)
        self.keys = plan.keys()
        self.clients = set()
        self.names = self.owed = self.counted = 0
        self.stopping = False
        self.note_steady = lambda now: None

    def token(self, subject):
        return token.mint(self.secret, subject)

    async def client(self, kind, role, timed=True):
        self.names += 1
        client = kind(self, f"{self.plan.group}-{role}{self.names}", timed)
        await client.connect(self.random.sample(self.doors, len(self.doors)), "first")
        return client

    async def until(self, condition, patience_s):
        deadline = time.time() + patience_s
        while not condition() and time.time() < deadline:
            await asyncio.sleep(0.02)
        return condition()

    async def keep_time(self):
        stalled_at = 0
        while True:
            before = time.time()
            await asyncio.sleep(0.1)
            now = time.time()
            stalled = now - before > STALL_S
            if stalled:
                stalled_at = now
                self.record.write("", "stalled", {"seconds": now - before})
            elif now > stalled_at + STEADY_S:
                self.note_steady(now)
            for client in list(self.clients):
                client.forgive() if stalled else client.tick(now)

    def count_owed(self, frame):
        if frame["name"] == "counted":
            self.counted += 1
        elif (kind := frame["body"]["kind"]) in DEEDS:
            self.owed += DEEDS[kind][1]
        elif kind not in ("open", "close", "tick"):
            self.owed -= 1

    async def witness(self, key, cells):
        client = await self.client(ResumingClient, "witness")
        client.on_push = self.count_owed
        costs = SLOW.get(self.keys.index(key), {}) if self.plan.slow_ledgers else {"turn_ms": self.plan.turn_ms}
        client.send(client.join(address_of(key), True), "open", {"every_ms": self.tick_ms(key), "cells": cells, **costs})
        return client

    def tick_ms(self, key):
        return 250

    async def shelf(self):
        client = await self.client(ResumingClient, "shelf", timed=False)
        client.on_push = self.count_owed
        client.send(client.join(f"shelf/{self.plan.group}", False), "round", {"jars": self.plan.jars, "filling": True})
        return client

    def draw_channel(self, client):
        return self.random.choice(list(client.channels.values()))

    def draw_deed(self, channel):
        deed = self.random.choices(list(DEEDS), [weight for weight, _ in DEEDS.values()])[0]
        return "panic" if self.random.random() < 0.0002 else deed

    def write_note(self, client, pad=0):
        channel = self.draw_channel(client)
        if channel.closed or len(channel.unacknowledged) + len(channel.unanswered) > MOST_UNANSWERED:
            return
        deed = self.draw_deed(channel)
        sleeper = key_of(f"{self.plan.group}-s", self.random.randrange(SLEEPERS))
        body = {"deed": deed, "to": sleeper if deed in ("count", "snooze") else self.random.choice(self.keys), "pad": pad}
        client.send(channel, "note", body, ask=self.random.random() < 0.8)

    async def play(self, kind, role, rate, quirk=None, pad=0):
        """Sends to two ledgers until the end. A plain client whose connection broke is replaced by a new one."""
        while not self.stopping:
            client = await self.client(kind, role, timed=quirk is None)
            if self.stopping:
                return client.finish()
            for key in self.random.sample(self.keys, 2):
                client.join(address_of(key), subscribe=self.random.random() < 0.2)
            due = time.time()
            while not self.stopping and not client.over:
                self.write_note(client, pad)
                if quirk:
                    quirk(client)
                due = max(due + self.random.expovariate(rate), time.time() - 0.5)
                await asyncio.sleep(due - time.time())

    def drop_now_and_then(self, client):
        if self.random.random() < 0.03:
            client.drop()

    def stop_mid_frame(self, client):
        client.hold_back = self.random.randrange(1, 40)

    def stop_reading(self, client):
        """Lets the buffers fill towards this client, so that its socket moves with data in them."""
        transport = client.socket.transport
        if transport.is_reading() and self.random.random() < 0.1:
            transport.pause_reading()
            asyncio.get_running_loop().call_later(1.5, self.read_again, client, transport)

    def read_again(self, client, transport):
        client.forgive()
        if not transport.is_closing():
            transport.resume_reading()

    def look_in(self, client, key=None):
        channel = client.join(address_of(key or key_of(f"{client.name}-", self.random.randrange(2))), True)
        client.send(channel, "open", {"every_ms": 0, "cells": 4})
        client.send(channel, "close", {})
        return channel

    async def visit(self):
        """A new login, to an actor that never existed."""
        client = await self.client(ResumingClient, "visitor")
        channel = self.look_in(client)
        await self.until(lambda: not client.waiting(), 3600)
        client.leave(channel)
        await self.until(lambda: channel.closed, 3600)
        client.finish()

    async def visitors(self):
        visits = []
        while not self.stopping:
            visits.append(asyncio.create_task(self.visit()))
            await asyncio.sleep(0.3)
        await asyncio.gather(*visits)

    def players(self):
        count = len(self.keys)
        rate = self.plan.rate / (2 * count)
        for _ in range(count):
            yield self.play(ResumingClient, "player", rate)
            yield self.play(PlainClient, "plain", rate) if self.plan.plain else self.play(ResumingClient, "player", rate)
        if self.plan.quirks:
            yield self.visitors()
            yield from (self.play(ResumingClient, "dropper", 15, self.drop_now_and_then) for _ in range(2))
        if self.plan.quirks and self.plan.plain:
            yield from (self.play(PlainClient, "stammerer", 10, self.stop_mid_frame) for _ in range(2))
            yield self.play(PlainClient, "dawdler", 8, self.stop_reading, pad=20_000)

    def quiet(self):
        return self.owed == 0 and not any(client.waiting() for client in self.clients)

    async def wind_down(self, condition):
        await self.until(condition, self.plan.patience_s)

    async def run(self, started, stop):
        clock = asyncio.create_task(self.keep_time())
        cells = [64] * len(self.keys)
        if self.plan.large_ledger:
            cells[:2] = LARGE_CELLS, LARGE_CELLS // 16
        opening = asyncio.gather(self.shelf(), *map(self.witness, self.keys, cells))
        shelf, *witnesses = await asyncio.wait_for(opening, 60)
        if not await self.until(lambda: self.quiet() and self.counted == 1, 90):
            raise TimeoutError("the cluster did not open the ledgers within 90 s")
        players = [asyncio.create_task(player) for player in self.players()]
        started.set()
        await self.until(stop.is_set, float("inf"))
        self.stopping = True
        await self.wind_down(self.quiet)
        for witness in witnesses:
            witness.send(witness.channels[0], "close", {})
        shelf.send(shelf.channels[0], "round", {"jars": self.plan.jars, "filling": False})
        await self.wind_down(lambda: self.quiet() and self.counted == 2)
        await asyncio.sleep(1)
        for task in (clock, *players):
            task.cancel()
        for client in list(self.clients):
            client.finish()
        self.record.write("", "end", {})
        self.record.file.close()
        for outcome in await asyncio.gather(*players, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome


def drive(plan, started, stop, steady_at):
    # Clients stand for other machines, which wouldn't queue for the nodes' cores.
    with contextlib.suppress(PermissionError):
        os.nice(-10)
    # It warns of every write to a connection that has just broken.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    world = plan.world()
    world.note_steady = lambda now: setattr(steady_at, "value", now)
    asyncio.run(world.run(started, stop))
