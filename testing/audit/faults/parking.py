"""Letters and timers that panic, through a drain and a death. Each must run, go back or be parked, and only once."""

import asyncio
import collections
import os

from ..client import token
from ..client.load import Plan, World
from ..client.session import ResumingClient
from .probes import Prober
from .stage import LOST_FOR_S, NODE_LOST_S, SETTLE_S

COURIERS, ORDERS_PER_S, LONGEST_TIMER_S = 18, 100, 2
# Where each errand must end: at its sender or its receiver, and in which list, before and after the mend.
FATES = {
    "letter": ("receiver", "ran", "ran"),
    "bad_letter": ("sender", "back", "back"),
    "bad_return": ("sender", "parked", "back"),
    "timer": ("sender", "ran", "ran"),
    "bad_timer": ("sender", "parked", "ran"),
}
Order = collections.namedtuple("Order", "id errand sender receiver")


class Couriers(World):
    def __init__(self, stage):
        cluster, group = stage.cluster, f"courier{len(stage.episodes)}"
        super().__init__(Plan(cluster.urls(), str(cluster.credentials), group, stage.random.getrandbits(32), 0, os.devnull, COURIERS))
        self.stage, self.prober, self.orders, self.senders = stage, Prober(stage), [], {}

    def token(self, subject):
        return token.mint(self.secret, subject, ["courier/*"])

    def order(self):
        sender, receiver = self.random.sample(self.keys, 2)
        errand, client = self.random.choice(list(FATES)), self.senders[sender]
        self.orders.append(Order(str(len(self.orders)), errand, sender, receiver))
        body = {"id": self.orders[-1].id, "errand": errand, "to": receiver, "after_ms": self.random.randrange(1000 * LONGEST_TIMER_S)}
        client.send(client.channels[0], "order", body, ask=False)

    async def settle(self):
        await self.until(self.quiet, SETTLE_S)
        await asyncio.sleep(LONGEST_TIMER_S + 1)

    def parked_at(self, key):
        cluster = self.stage.cluster
        _, shown = cluster.admin.call(cluster.addresses[cluster.running()[0]], "/v1/actors/show", {"actor": f"courier/{key}"}, 20)
        return [parked["body"]["id"] for parked in shown["contents"]["parked"] for _ in range(parked["times"])]

    async def check(self, is_mended):
        found = collections.Counter()
        for key, client in self.senders.items():
            tallies = []
            client.on_answer = lambda frame: tallies.append(frame["body"])
            client.send(client.channels[0], "tally", {})
            if not await self.until(lambda: tallies, NODE_LOST_S):
                return self.prober.judge("unanswered", f"the courier {key}", False, vars(client.channels[0]))
            lists = {"ran": tallies[0]["ran"], "back": tallies[0]["back"], "parked": await asyncio.to_thread(self.parked_at, key)}
            found.update((key, name, id) for name, ids in lists.items() for id in ids)
            letters = [order for order in (self.orders[int(id)] for id in lists["ran"]) if order.errand == "letter"]
            is_in_order = sorted(letters, key=lambda it: it.sender) == sorted(letters, key=lambda it: (it.sender, int(it.id)))
            self.prober.judge("reordered", f"the letters to {key}", is_in_order, letters)
        owed = collections.Counter()
        for order in self.orders:
            end, *lists = FATES[order.errand]
            owed[getattr(order, end), lists[is_mended], order.id] += 1
        self.prober.judge("lost", "errands that aren't where they must be", not owed - found, list(owed - found)[:9])
        self.prober.judge("duplicated", "errands that are where they must not be", not found - owed, list(found - owed)[:9])
        parked, cluster = sum(name == "parked" for _, name, _ in found), self.stage.cluster
        counted = sum((cluster.get(node, "/v1/status") or {}).get("parked_inputs", 0) for node in cluster.names)
        self.prober.judge("bad_input", f"the count of {parked} parked inputs", counted == parked, counted)
        self.stage.say(f"{len(self.orders)} errands: {dict(collections.Counter(name for _, name, _ in found))}")

    def harm(self):
        stage = self.stage
        draining = stage.owner(f"courier/{self.keys[0]}")
        stage.sleep(2)
        stage.retire(draining, stage.drain(draining))
        victim = stage.owner(f"courier/{self.keys[0]}")
        stage.promise(NODE_LOST_S)
        stage.kill(victim)
        stage.spoil_disk(victim, "empty")
        stage.sleep(LOST_FOR_S)

    async def play(self):
        clock = asyncio.create_task(self.keep_time())
        for key in self.keys:
            self.senders[key] = await self.client(ResumingClient, "sender")
            self.senders[key].join(f"courier/{key}", subscribe=False)
        harm = asyncio.create_task(asyncio.to_thread(self.harm))
        while not harm.done():
            self.order()
            await asyncio.sleep(1 / ORDERS_PER_S)
        await harm
        await self.settle()
        await self.check(is_mended=False)
        for client in self.senders.values():
            client.send(client.channels[0], "mend", {})
        await self.until(self.quiet, SETTLE_S)
        code, text = await asyncio.to_thread(self.stage.cluster.command, "parked", "retry", "--all", timeout_s=SETTLE_S)
        self.prober.judge("bad_input", "trying parked inputs again", code == 0, text)
        await self.settle()
        await self.check(is_mended=True)
        clock.cancel()
        for client in self.senders.values():
            client.finish()


CATALOGUE = {"parked": lambda stage: asyncio.run(Couriers(stage).play())}
