# A store that lacks a node's last index is down for that node

**Decision:** a node uses the store only while it finds its own last confirmed index there. No vote overrules that; only `decant accept-store` does.

## The problem

Five running nodes were led to a copy of their bucket that was 35 s old, and lacked 41 objects. They saw each other's fresh writes, so every [proof](one-store.md) and
every [sighting](bugs/a-swapped-bucket-was-used.md) passed. They put 55 more objects into the copy and trimmed their logs, and status had no problem. The case is `cells/stale_bucket.py`.
We had listed this among the [copies that nothing can tell apart](copies.md). That was wrong: each node knew of a write that the copy lacked.

## What to look for

The options were weighed on paper, and only the chosen one was built.

| option | why not |
| --- | --- |
| The last upload of any sort | A pack can become garbage at once, and its deletion would look like a stale store. |
| The last challenge | It is stored once, so one lost object would stop a node's checkpoints. A copy that lacks only challenges lacks no data. |
| An object written for the purpose | One more write for each checkpoint, and a write costs twelve times what a read does. |
| **The last index** | Chosen. It is stored twice, the collector spares it while its node lives, and it is newer than all that it points to. |

The node reads one byte. If that finds nothing or fails, it lists the key, which also shows the second copy and an object that can't be read.

## When to look

A check after an upload is what makes it safe, and it runs beside the sightings. "Missing" and a listing wait for a check too, since the first stops an actor and the second leads to deletions.
A check before the upload only keeps the copy untouched, so a read that fails doesn't hold the upload up. An idle node checks with each proof.

A node with a stale store stays proven, and acts as one that has lost the store. If it became unproven, it would have no say, and a restarted node could prove the copy with the others' help.
It still makes its own proofs, so one that is alone on the copy is outvoted and drains, as before.

## Accepting

The order alone would leave a new index that builds on lost ones, and awake actors whose uploads build on lost packs. So the node writes a whole index and all its awake actors anew.
We also forbade sleep while the store is stale, and took that out again: no story failed without it, since an actor that has run must upload before it sleeps.
That was [a mistake](bugs/actors-slept-on-a-stale-store.md).

## The cost, and what is left

Three to four reads of a byte for each checkpoint, which ends one read later. A node whose two copies of one index are both lost now waits for an operator, where its next whole index used to mend that.

We had hoped to delete some of the older detection. None could go: it serves nodes that have just started, which have no last index, and copies that are fresh.
A copy that has each node's last index still passes, if most nodes are led to it at once.
