"""Objects that are lost or damaged under load; and after the load, a salvage and a restore."""

import json
import re
import time

from ..check import restored
from ..check.record import Damage
from ..cluster.launcher import wait_for
from ..cluster.store import BUCKET
from .probes import Prober
from .releases import expect_none_waiting
from .stage import LOST_FOR_S, NODE_LOST_S, SETTLE_S, Missed

# Longer than any timer that a ledger or a sleeper sets, and than a letter takes afterwards.
AT_REST_S = 10


def spoil(stage, keys):
    """Deletes, halves or garbles each of these objects that is still there. Returns what they held."""
    store, originals = stage.cluster.store, {}
    for key in keys:
        if body := store.call("GET", f"/{BUCKET}/{key}"):
            originals[key] = body
            garbled = bytearray(body)
            garbled[::61] = stage.random.randbytes(len(garbled[::61]))
            if (spoiled := stage.random.choice([None, body[: len(body) // 2], bytes(garbled)])) is None:
                store.call("DELETE", f"/{BUCKET}/{key}")
            else:
                store.call("PUT", f"/{BUCKET}/{key}", body=spoiled)
    if not originals:
        raise Missed("there was no object to spoil")
    stage.harm(f"spoil {len(originals)} objects")
    return originals


def put_back(stage, originals, spoiled_at=None):
    """With `spoiled_at` these were actors' objects, so joins may have been refused since."""
    stage.say("put the objects back")
    for key, body in originals.items():
        stage.cluster.store.call("PUT", f"/{BUCKET}/{key}", body=body)
    put_back_at = time.time()
    expect_none_waiting(stage)
    if spoiled_at:
        stage.damages.append(Damage(spoiled_at, put_back_at, time.time(), originals))
    # A letter that has waited for a halted actor may take 4 s more.
    stage.promise(NODE_LOST_S)
    stage.sleep(LOST_FOR_S)


def freeze_for_indexes(stage):
    """Freezes the first node, and returns the keys of its index, newest first. After a kill, its recovery may read them at once."""
    node = stage.nodes[0]
    identity = stage.identities()[node]
    stage.pause(node)
    keys = [key for key in stage.cluster.store.objects() if re.search(f"/{identity}-.*-0$", key)]
    return sorted(keys, key=lambda key: -int(key.split("-")[-2]))


def one_index(stage):
    """Either copy of each of a dead node's indexes is spoiled for good, and nobody waits for that."""
    stage.promise(NODE_LOST_S)
    spoil(stage, [key + stage.random.choice(["", "-copy"]) for key in freeze_for_indexes(stage)])
    stage.kill(stage.nodes[0])
    stage.sleep(LOST_FOR_S)


def both_indexes(stage):
    """The recovery names what it lacks, outlasts many rounds of garbage collection, and goes on once one copy is back."""
    stage.promise(None)
    keys = freeze_for_indexes(stage)
    originals = spoil(stage, [key + copy for key in keys for copy in ("", "-copy")])
    stage.kill(stage.nodes[0])
    stage.sleep(2 * LOST_FOR_S)
    code, text = stage.cluster.command("status", timeout_s=20)
    if code != 6 or not any(key.rpartition("/")[2] in text for key in keys):
        stage.flag("store", f"`decant status` named no index: {code} {text}")
    copy = stage.random.choice(["-0", "-copy"])
    put_back(stage, {key: body for key, body in originals.items() if key.endswith(copy)})


def packs(stage):
    """Many actors' objects are spoiled while one node drains and another dies. No actor may wake with a wrong or empty state."""
    stage.promise(None)
    keys = [key for key in stage.cluster.store.objects() if "/proofs/" not in key and not key.endswith(("-0", "-copy", f"-{2**32 - 1}"))]
    spoiled_at = time.time()
    originals = spoil(stage, stage.random.sample(keys, len(keys) // 2))
    stage.sleep(3)
    stage.retire(stage.nodes[0], stage.drain(stage.nodes[0]))
    stage.kill(stage.nodes[1])
    stage.sleep(LOST_FOR_S)
    code, text = stage.cluster.command("status", timeout_s=20)
    if code != 6 or not re.search("missing|damaged", text):
        stage.flag("store", f"`decant status` said nothing of spoiled objects: {code} {text}")
    put_back(stage, originals, spoiled_at)


def look(stage):
    prober = Prober(stage)
    standings = prober.run(prober.ask_each(stage.ledgers, "look", {}))
    if prober.unanswered:
        stage.say(f"{len(prober.unanswered)} ledgers gave no answer: {list(prober.unanswered.items())[:3]}")
    return standings


def look_at_all(stage):
    return wait_for(lambda: all((standings := look(stage)).values()) and standings, SETTLE_S, every_s=1)


def salvage(stage, lose_disks):
    """After the runbook's steps every ledger answers. It has all turns from before the loss began, and a higher generation."""
    cluster, before = stage.cluster, look_at_all(stage)
    # Every node makes a checkpoint meanwhile.
    time.sleep(3)
    lose_disks()
    names = set(re.findall(r"`decant salvage (\S+?)`", cluster.command("status", timeout_s=20)[1]))
    code, text = cluster.command("salvage", *names, timeout_s=SETTLE_S) if names else (0, "")
    print(f"decant salvage {' '.join(names)}: {code}", flush=True)
    after = look_at_all(stage)
    if code != 0 or not after:
        return stage.flag("restarted_empty", f"a salvage ended with {code}: {text} {cluster.command('status', timeout_s=20)}")
    stage.findings.checked["nodes_salvaged"] += len(names)
    for actor, old in before.items():
        if after[actor]["entries"] < old["entries"] or after[actor]["generation"] <= old["generation"]:
            stage.flag("restarted_empty", f"{actor} stood at {old}, and after a salvage at {after[actor]}")


def restore(stage, records):
    """Every disk is emptied, and a new cluster starts from the last backup, which was taken under load."""
    cluster, (url, began) = stage.cluster, stage.last_backup
    cluster.kill(*cluster.names, *cluster.members)
    for name in (*cluster.names, *cluster.members):
        cluster.replace_disk(name)
    for key in cluster.store.objects():
        cluster.store.call("DELETE", f"/{BUCKET}/{key}")
    cluster.settings.append(f"restore_from = {json.dumps(url)}")
    cluster.start(*cluster.members, *cluster.names)
    wait_for(cluster.settled, SETTLE_S)
    time.sleep(AT_REST_S)
    standings = look_at_all(stage)
    if not standings or not all(standing["restored_after"] for standing in standings.values()):
        return stage.flag("backup", f"not every restored ledger runs: {standings} {cluster.command('status', timeout_s=20)}")
    by_key = {actor.partition("/")[2]: standing for actor, standing in standings.items()}
    for record in records:
        stage.findings.merge(restored.judge_file(record, began, by_key))


CATALOGUE = {f"damage:{episode.__name__}": episode for episode in (one_index, both_indexes, packs)}
