# SlateDB, or a thin format of our own

**Decision:** a thin format of our own. On SlateDB a shard can't move, split or merge while the object store is away, and a
drain must not depend on the store.

## The problem

Actors' state is to rest in an object store. [SlateDB](https://slatedb.io) is an LSM tree on one, and would bring compaction,
garbage collection and checkpoints ready-made. Deleting garbage is where such systems lose data, so we would rather have the
library, if shards can split, merge and move on it, and if the simulator can still drive the protocol.

The thin format is the other choice. Every few seconds a node puts one immutable object with the snapshots of all actors that
changed. It keeps an index in memory, from each actor to an object, an offset and a length. Waking is one ranged get, and a shard
moves by sending its part of the index.

## The measurement

One node has 48,000 actors of 4 KB in 16 shards. Every 2 s, 2,000 of its 12,000 awake actors change and are made durable. SlateDB 0.18
ran with one database for the node, and with one for each shard. Its own write-ahead log was off, since we have ours, every file had a
Bloom filter, and all else was at its default. The store was SeaweedFS 4.48 on loopback, and every HTTP request was counted at the client.

Each column was run twice: as it is, and with 20 ms added to every request, which is nearer to S3. The counts are from the first run, and
the times from both. **The machine was busy with other work**, and each time but the cold read's is a single sample.

| | thin | SlateDB, one for the node | SlateDB, one for each shard |
| --- | --- | --- | --- |
| 10 s of changes (mean of six): writes, reads | 5, 0 | 23, 125 | 368, 1,872 |
| the same: MB up, MB down | 41, 0 | 77, 59 | 110, 96 |
| 10 s with no change: requests | 0 | 32 | 522 |
| a cold read (mean of 100): requests | 1 | 2.1 | 2.5 |
| the same: ms | 16; 37 | 28; 70 | 12; 66 |
| the first read at a new owner: requests | 1 | 21 | 25 |
| the same: ms | 34; 55 | 58; 170 | 33; 166 |
| handing a shard over: requests | 0 | 56 | 35 |
| the same: ms | 1.3; 0.9 | 168; 1,018 | 82; 647 |
| splitting it: requests | 0 | 135 | 137 |
| the same: ms | under 0.1 | 224; 1,412 | 154; 1,162 |
| merging the halves: requests | 0 | 81 | 88 |
| the same: ms | 0.1 | 285; 1,605 | 142; 1,543 |
| with the store away | all three work | opening and cloning had not ended after 20 s | the same |

Three things flatter the thin format. Its prototype collects no garbage, while SlateDB's traffic includes its compaction: after the
minute the thin store held 443 MB for 197 MB of state. Its handover is the encoding and decoding of 3,000 entries, 60 KB, without the
network or the new owner's log. And its index costs memory for every sleeping actor, 20 bytes before any overhead, where SlateDB needs
only its filters and caches. In SlateDB's favour, the handover with one database for the node leaves out the merge into the new owner's.
Longer polling intervals would cut its idle requests, and we didn't try that.

## Can shards split, merge and move on it?

**With the store, yes, and better than we had guessed.** We expected to copy keys. But a clone can take a range of a database, or the
union of several, without copying a file, and reads after a split and a merge gave the right actors. The price is tens of requests, mostly
one after another, so about a second at S3's latency. With a database for each shard that second begins with closing it.

**Without the store, no.** Who may write is decided by a conditional write of a manifest in the store, and a clone is a new manifest.
A new owner could keep its actors' changes in the turn log until the store is back, and open the database then. But it must also know
which actors exist, or it would start a sleeper empty, and so it needs an index of them that moves with the shard. That is the thin
format, with SlateDB beneath it.

It would also be a second authority on ownership. The directory's generations and SlateDB's epochs would have to agree through every
aborted move, and the store would need conditional writes, which we otherwise don't ask of it.

## Can the simulator drive it?

This was read, not run. SlateDB takes a seed and a clock, and has build flags for deterministic tests of its own, so a simulated
async runtime could drive it. But it is a set of Tokio tasks that do their own IO, and our core is a plain state machine. It would sit
in the driver, and the simulator would get a model of it. Then fencing, cloning and garbage collection, where we most want the
simulator's seeds, would be the parts that it doesn't see. The thin format needs only [four requests](objects.md), and all its rules stay
in the core.

## What we take on

Garbage collection and the rewriting of sparse objects are ours to get right, and so are the index's memory and its recovery.

The programs are in `attempts/slatedb.patch`.
