"""Values that are hard to save. A turn may refuse some of them, but what was acknowledged must come back as it was."""

import itertools
import json
import re
from functools import partial

from .probes import Prober
from .stage import LOST_FOR_S, NODE_LOST_S, Missed

# Each key has a meaning for serde_json if it comes first in its map, as it does once the map is sorted.
HOSTILE = [{"a": 1, f"$serde_json::private::{name}": 2} for name in ("RawValue", "Number")]
# Around the depth at which the door refuses a body.
DEPTHS = range(58, 66)
FLOATS, TIMERS, TIMER_S = 200, 10, 2
# The most actors that one `where` may name.
PAGE = 2000


def actors_on(stage, node, kind, count):
    """New actors whose place is on this node."""
    names = [f"{kind}/{len(stage.episodes)}-{index}" for index in range(40 * count + 100)]
    pages = (stage.cluster.where(node, names[first : first + PAGE]) or () for first in range(0, len(names), PAGE))
    found = list(itertools.islice((place["actor"] for page in pages for place in page if place["node"] == node), count))
    if len(found) < count:
        raise Missed(f"{node} has too small a share")
    return found


async def fill(prober, chest, filling, data=None, node=None, subject=None):
    """Asks on a connection of its own, since a body may be refused by closing that."""
    ask = {"type": "ask", "name": "fill", "body": {"with": filling, "data": data}}
    until = await prober.open(prober.hello(subject), {"type": "join", "actor": chest, "subscribe": False}, ask, node=node)
    socket = prober.sockets[-1]
    got = await until("answer", "failed", "closed", "error", patience_s=LOST_FOR_S)
    socket.abort()
    return got


def lose_owner(stage, node, how):
    if how == "drain":
        stage.retire(node, stage.drain(node))
    else:
        stage.promise(NODE_LOST_S)
        stage.kill(node)
        stage.sleep(LOST_FOR_S)


def kept(stage, how):
    """Each value has a chest of its own, and then the chests' node drains or dies."""
    prober, node = Prober(stage), stage.nodes[0]
    floats = [stage.random.uniform(-1000, 1000) for _ in range(FLOATS)]
    # What to fill a chest with, and whether its turn may refuse that.
    cases = [("lock", None, False), ("post", floats, False), ("blank_label", None, True), ("chain", None, True)]
    cases += [("post", body, True) for body in HOSTILE]
    chests, owed = actors_on(stage, node, "chest", len(cases)), {}

    async def put_in():
        for chest, (filling, data, may_refuse) in zip(chests, cases):
            empty, got = await fill(prober, chest, "nothing"), await fill(prober, chest, filling, data)
            is_refused = may_refuse and got["type"] in ("failed", "error")
            prober.judge("unanswered", f"a {filling} for {chest}", got["type"] == "answer" or is_refused, got)
            owed[chest] = (empty if is_refused else got).get("body")
            stage.say(f"{filling}: {got['type']}")
            if data is floats and owed[chest]:
                read = list(map(float, re.findall(r"Number\((.*?)\)", owed[chest]["described"])))
                changed = [pair for pair in zip(floats, read) if pair[0] != pair[1]]
                prober.judge("wrong_state", "floats that the door changed", read == floats, changed[:3])

    async def take_out():
        for chest, (filling, _, _) in zip(chests, cases):
            got = await fill(prober, chest, "nothing")
            prober.judge("wrong_state", f"a {filling} after a {how}", got.get("body") == owed[chest], f"{got}, not {owed[chest]}"[:500])
            if got.get("code") == "halted":
                # Later episodes expect that no actor is stopped.
                stage.cluster.delete(stage.nodes[1], chest)

    prober.run(put_in())
    lose_owner(stage, node, how)
    prober.run(take_out())


def sent_on(stage):
    """Timers that are set after the generator was seeded, and letters with a player's deep body, must all run after a drain."""
    prober, node = Prober(stage), stage.nodes[0]
    ringer, writer = actors_on(stage, node, "chest", 2)

    async def send():
        timers = [await fill(prober, ringer, "seeded_timer") for _ in range(TIMERS)]
        prober.judge("unanswered", "seeded timers", all(got["type"] == "answer" for got in timers), timers)
        deep = [await fill(prober, writer, "letter", json.loads("[" * depth + "]" * depth)) for depth in DEPTHS]
        prober.judge("unanswered", "deep letters", all(got["type"] in ("answer", "failed", "error") for got in deep), deep)
        last = await fill(prober, writer, "letter", "after the deep ones")
        prober.judge("unanswered", "a letter after deep ones", last["type"] == "answer", last)
        return 1 + sum(got["type"] == "answer" for got in deep)

    letters = prober.run(send())
    lose_owner(stage, node, "drain")
    stage.sleep(TIMER_S + 2)
    got = prober.run(fill(prober, ringer, "nothing"))
    prober.judge("timer", f"{TIMERS} seeded timers", got.get("body", {}).get("rings") == TIMERS, got)
    got = prober.run(fill(prober, f"{writer}-heir", "nothing"))
    prober.judge("lost", f"{letters} letters, of which some were deep", got.get("body", {}).get("posts") == letters, got)


CATALOGUE = {**{f"values:{how}": partial(kept, how=how) for how in ("drain", "death")}, "values:sent_on": sent_on}
