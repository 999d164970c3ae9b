"""Releases that change the game's types or handlers. Each reaches one node or two, and is undone. None may lose what was acknowledged."""

import time

from ..cluster.launcher import wait_for
from .probes import Prober
from .releases import current, expect_none_waiting, give_a_busy_ledger, replace, start
from .stage import LOST_FOR_S, NODE_LOST_S, SETTLE_S, Missed
from .values import actors_on

ACTORS, LEVEL, GEMS = 6, 7, 100
# The timers must outlast the replacement of a node.
TIMER_S = 15
# The exit code of a node whose build may not join.
REFUSED = 2


def ask_each(stage, actors, name, **body):
    prober = Prober(stage)
    return prober.run(prober.ask_each(actors, name, body))


def try_to_move(stage, actors, node):
    statuses = [stage.cluster.move(node, actor, node)[0] for actor in actors]
    stage.say(f"move {len(actors)} actors to {node}: {statuses}")


def bring(stage, actors, node):
    for actor in actors:
        if not wait_for(lambda: stage.owner(actor) == node or stage.cluster.move(node, actor, node)[0] == 200, 20):
            raise Missed(f"{actor} did not move to {node}")


def expect(stage, what, answers, *allowed):
    stage.say(f"{what}: {list(answers.values())}")
    Prober(stage).judge("release", what, all(answer in allowed for answer in answers.values()), answers)


def die(stage, node):
    stage.promise(NODE_LOST_S)
    stage.kill(node)
    stage.sleep(LOST_FOR_S)


def delete(stage, actors):
    for actor in actors:
        stage.cluster.delete(stage.nodes[-1], actor)


def field_returns(stage):
    """One release gives gifts a gem, a higher one takes that back, and a still higher one brings it again. No gift may run without its gem."""
    (canary, other), old = stage.nodes[:2], current(stage)
    replace(stage, canary, old + 1, "gems")
    givers, takers = (actors_on(stage, node, "purse", ACTORS) for node in (canary, other))
    purses, due = givers + takers, time.time() + TIMER_S
    for giver, taker in zip(givers, takers):
        if ask_each(stage, [giver], "give", to=taker.partition("/")[2], after_ms=1000 * TIMER_S) != {giver: 1}:
            raise Missed(f"{giver} gave no gem")
    replace(stage, canary, old + 2)
    bring(stage, purses, canary)
    stage.sleep(max(due - time.time(), 0) + 2)
    stage.cluster.command("parked", "retry", "--all", timeout_s=SETTLE_S)
    expect(stage, "gold and gems in a later build that has no gems", ask_each(stage, purses, "count"), [0, 0], [1, 1])
    replace(stage, canary, old + 3, "gems")
    bring(stage, purses, canary)
    stage.cluster.command("parked", "retry", "--all", timeout_s=SETTLE_S)
    stage.sleep(2)
    expect(stage, "gold and gems once a build has gems again", ask_each(stage, purses, "count"), [1, 1])
    replace(stage, canary, old)
    delete(stage, purses)


def hidden_field(stage):
    """A release adds a field deep in a state. Old nodes get its actors by a move and by its death, and may stop them but not drop that."""
    (canary, other), old = stage.nodes[:2], current(stage)
    replace(stage, canary, old + 1, "levels")
    bags = actors_on(stage, canary, "bag", ACTORS)
    for bag in bags:
        if ask_each(stage, [bag], "add", count=LEVEL) != {bag: LEVEL}:
            raise Missed(f"{bag} got no level")
        # It is still awake.
        if bag in bags[::2]:
            try_to_move(stage, [bag], other)
    die(stage, canary)
    ask_each(stage, bags, "add", count=0)
    start(stage, canary, old + 1, "levels")
    bring(stage, bags, canary)
    stage.sleep(2)
    expect(stage, "the swords' levels, back in their release", ask_each(stage, bags, "add", count=0), LEVEL)
    delete(stage, bags)
    replace(stage, canary, old)
    expect_none_waiting(stage)


def renamed_field(stage):
    """A release renames a field, and has nothing that reads the old name. It is refused, and no actor stops or is taken for empty."""
    cluster, (canary, other), old = stage.cluster, stage.nodes[:2], current(stage)
    safes = actors_on(stage, other, "safe", ACTORS)
    expect(stage, "full safes", ask_each(stage, safes, "add", count=GEMS), GEMS)
    if not stage.await_safe(canary, stage.drain(canary)):
        raise Missed(f"{canary} did not drain")
    cluster.kill(canary)
    stage.replaced.add(canary)
    cluster.versions[canary], cluster.changes[canary] = old + 1, "renamed"
    logged = cluster.log(canary).stat().st_size
    stage.start(canary)
    code = wait_for(cluster.processes[canary].poll, SETTLE_S)
    if code != REFUSED or b"lacks the added field `gems`" not in cluster.log(canary).read_bytes()[logged:]:
        stage.flag("release", f"a build with a renamed field was not refused for it; its exit code is {code}")
    cluster.kill(canary)
    expect(stage, "the safes beside that release", ask_each(stage, safes[::2], "add", count=0), GEMS)
    start(stage, canary, old)
    bring(stage, safes, canary)
    expect_none_waiting(stage)
    expect(stage, "the safes after that release", ask_each(stage, safes, "add", count=0), GEMS)
    delete(stage, safes)


def same_version(stage):
    """A release changes what the ledgers' turns do, and keeps the game's version. Ledgers move both ways, and a node of each build dies."""
    changed, version = stage.nodes[:2], current(stage)
    for node in changed:
        replace(stage, node, version, "draws")
    for node in (changed[0], stage.nodes[2]):
        give_a_busy_ledger(stage, node)
        die(stage, node)
        stage.mend()
    for node in changed:
        replace(stage, node, version)
    expect_none_waiting(stage)


CATALOGUE = {f"change:{episode.__name__}": episode for episode in (field_returns, hidden_field, renamed_field, same_version)}
