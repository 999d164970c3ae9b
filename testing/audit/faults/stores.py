"""Episodes about the object store. While it is away, only waking and recovery may wait for it."""

import time

from ..cluster.launcher import wait_for
from ..cluster.network import STORE
from ..cluster.store import BUCKET
from .phases import park
from .stage import DRAIN_S, LOST_FOR_S, NO_NODE_LOST_S, NODE_LOST_S, OUTAGE_S

# A request to a store that is silent has timed out by then.
NOTICED_S = 30
# After a node is given up, every log has its three replicas again within this long.
REPLICATED_S = 2
# Six rounds of garbage collection, at the default interval.
COLLECTED_S = 120


def lose_store(stage):
    stage.promise(NO_NODE_LOST_S, except_by_way_of=[STORE])
    stage.fail_store()


def regain_store(stage):
    """What waited for the store gets as long as what waits for a lost node."""
    stage.restore_store()
    stage.promise(NODE_LOST_S)
    stage.sleep(LOST_FOR_S)


def outage(stage):
    def says_so():
        code, text = stage.cluster.command("status", timeout_s=10)
        return code == 6 and "object store" in text

    lose_store(stage)
    since = time.time()
    stage.sleep(OUTAGE_S)
    if not wait_for(says_so, NOTICED_S, every_s=1):
        stage.flag("store", f"`decant status` said nothing of the store: {stage.cluster.command('status', timeout_s=10)}")
    stage.say(f"status after {time.time() - since:.1f} s")
    regain_store(stage)


def drain(stage):
    """Two machines go with their disks, one after the other, so all that wasn't uploaded must have been copied."""
    since = stage.drain(stage.nodes[0]) if stage.random.random() < 0.5 else None
    stage.sleep(0, 0.6)
    lose_store(stage)
    stage.sleep(0, 3)
    stage.retire(stage.nodes[0], since or stage.drain(stage.nodes[0]))
    stage.retire(stage.nodes[1], stage.drain(stage.nodes[1]))
    stage.sleep(1)
    regain_store(stage)


def die(stage, node):
    stage.promise(None)
    stage.kill(node)
    stage.spoil_disk(node, "empty")


def death(stage):
    """The store goes before the node, or in the middle of its recovery."""
    if stage.random.random() < 0.5:
        lose_store(stage)
        stage.sleep(1, 4)
        die(stage, stage.nodes[0])
    else:
        die(stage, stage.nodes[0])
        stage.sleep(1.4, 2)
        stage.fail_store()
    stage.sleep(OUTAGE_S)
    regain_store(stage)


def death_after_drain(stage):
    """The store has none of what the drain moved, and a node that took some of it is lost."""
    lose_store(stage)
    stage.sleep(1, 3)
    stage.retire(stage.nodes[0], stage.drain(stage.nodes[0]))
    die(stage, stage.nodes[1])
    stage.sleep(OUTAGE_S)
    regain_store(stage)


def restart_all(stage):
    lose_store(stage)
    stage.sleep(1, 4)
    stage.promise(None)
    stage.kill_everything()
    stage.start(*stage.cluster.members, *stage.nodes)
    stage.sleep(OUTAGE_S)
    stage.restore_store()


def flapping(stage):
    """Uploads, fetches and deletions land late, while a node drains and another dies."""
    stage.promise(None)
    stage.episode["victims"].append(stage.nodes[0])
    for step in range(10):
        stage.harm("pause the store")
        stage.cluster.pause(STORE)
        if step == 1:
            since = stage.drain(stage.nodes[0])
        elif step == 4:
            die(stage, stage.nodes[1])
        stage.sleep(0.2, 2)
        stage.cluster.resume(STORE)
        stage.sleep(0.02, 0.4)
    stage.retire(stage.nodes[0], since)


def cut_one(stage):
    """One node alone can't reach the store. It drains all the same."""
    node = stage.nodes[0]
    stage.promise(NO_NODE_LOST_S, except_by_way_of=[STORE])
    stage.separate([node], [STORE])
    stage.sleep(OUTAGE_S)
    stage.retire(node, stage.drain(node))
    stage.promise(NODE_LOST_S)
    stage.sleep(LOST_FOR_S)


def long_claim(stage):
    """A move is held for many rounds of garbage collection, and then one of its two nodes is lost."""
    node = stage.random.choice(park(stage, stage.random.choice(["transferred", "claiming", "claimed"])))
    stage.sleep(5, 8)
    die(stage, node)
    stage.promise(NODE_LOST_S)
    stage.unpark()
    stage.sleep(LOST_FOR_S)


def new_replicas(stage):
    """Logs soon have three replicas again, and those are real: a second disk is lost soon afterwards."""
    cluster, (first, second, witness) = stage.cluster, stage.nodes[:3]

    def members():
        return (cluster.get(witness, "/v1/cluster") or {}).get("members", [])

    def is_replicated():
        logs = [member["replicas"] for member in members() if member["identity"]["name"] != first]
        return logs and all(len(set(replicas) - {first}) == 3 for replicas in logs)

    stage.promise(NODE_LOST_S)
    stage.kill(first)
    stage.spoil_disk(first, "empty")
    wait_for(lambda: not cluster.is_member(first, witness), NODE_LOST_S, every_s=0.02)
    since = time.time()
    if not wait_for(is_replicated, REPLICATED_S, every_s=0.02):
        stage.flag("unsettled", f"{REPLICATED_S} s after {first} was given up, some log lacks a replica: {members()}")
    stage.say(f"three replicas after {time.time() - since:.2f} s")
    stage.sleep(LOST_FOR_S - REPLICATED_S)
    stage.promise(NODE_LOST_S)
    stage.kill(second)
    stage.spoil_disk(second, "empty")
    stage.sleep(LOST_FOR_S)


def backup(stage):
    """No turn waits for a backup, and neither does a drain. The last backup is restored at the end of the run."""
    url, node = f"s3://{BUCKET}/backup-{len(stage.episodes)}", stage.nodes[0]
    began = time.time()
    command = stage.background.submit(stage.cluster.command, "backup", url, timeout_s=DRAIN_S)
    stage.sleep(0, 1)
    stage.await_safe(node, stage.drain(node))
    code, text = command.result()
    stage.say(f"decant backup: {code}")
    if code != 0:
        stage.flag("store", f"a backup ended with {code}: {text}")
    else:
        stage.last_backup = url, began


def expect_no_garbage(stage, first_bytes):
    """Old objects are spared while a node is dead, and absent clients' unread messages add to the state. So this is judged last."""
    cluster, since = stage.cluster, time.time()

    def sizes():
        awake = sum((cluster.get(node, "/v1/status") or {}).get("state_bytes", 0) for node in cluster.names)
        return sum(cluster.store.objects().values()), 2 * (first_bytes + awake)

    if not wait_for(lambda: 0 < (now := sizes())[0] <= now[1], COLLECTED_S, every_s=1):
        stage.flag("store", "it holds {:,} bytes after the last fault, where {:,} are allowed".format(*sizes()))
    stage.say("after {:.0f} s the store holds {:,} bytes, of {:,} that are allowed".format(time.time() - since, *sizes()))
    print(stage.episode["steps"][-1][1], flush=True)


EPISODES = (outage, drain, death, death_after_drain, restart_all, flapping, cut_one, long_claim, new_replicas, backup)
CATALOGUE = {f"store:{episode.__name__}": episode for episode in EPISODES}
