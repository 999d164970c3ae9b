"""Thousands of accounts, each of which hangs a turn. The load's clients are the bystanders, and keep their usual promises."""

import asyncio
import collections
import os

from .attacks import fresh
from .probes import Prober
from .releases import current, replace
from .stage import SETTLE_S
from .values import actors_on

# A node restarts if it has abandoned over 2,048 threads.
ACCOUNTS, DIALS_AT_ONCE = 2400, 20


def hangs(stage):
    """All the turns hang on one node, which must keep its id and fail each of them. Then the runbook's steps are taken."""
    prober, cluster, (node, *doors) = Prober(stage), stage.cluster, stage.nodes
    chests, identity = actors_on(stage, node, "chest", ACCOUNTS), stage.identities()[node]

    async def hang(index, dials):
        frames = ({"type": "join", "actor": chests[index], "subscribe": False}, {"type": "ask", "name": "stall", "body": {}})
        async with dials:
            until = await prober.open(prober.hello(f"{fresh(stage, 'mob')}-{index}"), *frames, node=doors[index % len(doors)])
        got = await until("answer", "failed", "closed", "error", patience_s=2 * SETTLE_S)
        return f"{got['type']} {got.get('code')}"

    async def attack():
        dials = asyncio.Semaphore(DIALS_AT_ONCE)
        return collections.Counter(await asyncio.gather(*(hang(index, dials) for index in range(ACCOUNTS))))

    stage.harm(f"{ACCOUNTS} accounts hang a turn each on {node}")
    got = prober.run(attack())
    stage.say(f"{dict(got)}, and {node} has {len(os.listdir(f'/proc/{cluster.processes[node].pid}/task'))} threads")
    prober.judge("bad_input", "the messages of a mob", got == {"failed halted": ACCOUNTS}, got)
    prober.judge("crashed", f"the id of {node} after a mob", (now := stage.identities()[node]) == identity, (identity, now))
    replace(stage, node, current(stage))
    # That lifts their quarantines too.
    list(stage.background.map(lambda chest: cluster.delete(doors[0], chest), chests))


CATALOGUE = {"mob:hangs": hangs}
