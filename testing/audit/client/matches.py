"""A share of the load in which most ledgers are *matches*: real-time actors, which write to each other and to durable ledgers.

What a match shows may be taken back, so no witness can know its history. A *scribe* collects that from the match's own state.
"""

import asyncio

from .load import Plan, World, address_of
from .session import ResumingClient

COLLECT_EVERY_S = 2
PANICS = 0.002


class MatchPlan(Plan):
    def world(self):
        return Matches(self)

    def keys(self):
        """Of each eight, two are durable."""
        return [f"{self.group}-{index}{('m', 'r', 'm', 'm', 'm', '', 'm', 'm')[index % 8]}" for index in range(self.ledgers)]

    def matches(self):
        return [address for address in map(address_of, self.keys()) if address.startswith("match/")]


class Scribe:
    def __init__(self, world, client, match):
        self.world, self.client, self.channel = world, client, client.join(match, False)
        self.collected, self.page, self.turn = 0, [], asyncio.Lock()
        client.on_answer = lambda frame: setattr(self, "page", frame["body"])

    async def collect(self):
        """Believes an answer only once its ask is acknowledged."""
        async with self.turn:
            self.client.send(self.channel, "collect", {"after": self.collected})
            await self.world.until(lambda: not self.channel.waiting(), float("inf"))
            for entry in self.page:
                self.world.count_owed({"name": "entry", "body": entry})
                self.collected = entry["n"]
            self.page = []

    async def work(self):
        while not self.world.stopping:
            await self.collect()
            await asyncio.sleep(self.world.random.uniform(0, 2 * COLLECT_EVERY_S))


class Matches(World):
    def __init__(self, plan):
        super().__init__(plan)
        self.scribes = []

    def tick_ms(self, key):
        return (50, 250, 0)[self.keys.index(key) % 3]

    async def witness(self, key, cells):
        witness = await super().witness(key, cells)
        if address_of(key) in self.plan.matches():
            witness.on_push = lambda frame: None
            self.scribes.append(Scribe(self, await self.client(ResumingClient, "scribe"), address_of(key)))
        return witness

    def players(self):
        yield from super().players()
        yield from (scribe.work() for scribe in self.scribes)

    def draw_channel(self, client):
        """A plain client whose channel a rewind has closed joins again."""
        channel = self.random.choice(list({channel.actor: channel for channel in client.channels.values()}.values()))
        return client.join(channel.actor, channel.subscribe) if channel.closed else channel

    def draw_deed(self, channel):
        """A letter has its match saved at once, so most of a match's turns write none."""
        if not channel.actor.startswith("match/") or self.random.random() < 0.3:
            return super().draw_deed(channel)
        return "panic" if self.random.random() < PANICS else "note"

    def look_in(self, client, key=None):
        channel = super().look_in(client, f"{client.name}-m")
        client.send(channel, "collect", {"after": 0})
        return channel

    async def wind_down(self, condition):
        """What is owed is known only from a collection that began after all else had been answered."""
        try:
            async with asyncio.timeout(self.plan.patience_s):
                while True:
                    await self.until(lambda: not any(client.waiting() for client in self.clients), float("inf"))
                    await asyncio.gather(*(scribe.collect() for scribe in self.scribes))
                    if condition():
                        return
        except asyncio.TimeoutError:
            pass
