# What a turn costs beside its handler

## The problem

Two rooms of `busy-rooms` run 5,000 turns a second, each with 110 µs of handler and 328 changed records. Their players waited 7 s. In a profile such a turn took
about 226 µs: 46 to copy leaves, 27 to write the patch, 13 in the allocator, and 30 for all else. `shooter` cost more than at b810d9e1, and the visits of `drain-one` mostly waited for memory.

Figures marked *busy* are from one run on a machine with a load of 30 to 80, where two runs of one build differ by a quarter. *Loop* is a program that only changes, compares and commits such a state, with jemalloc, on the same machine.

## Changes to the data model

| change | its own gain |
| --- | --- |
| **A real-time actor rotates its shadows.** Its good state is frozen after each visit, so each next turn cloned all of its standard collections, and freed the last clone. | `shooter` on three nodes, busy: 395 → 233 µs a message. It holds one more copy of those collections. |
| **Rows that change alike share a form** in the patch, which is format 11. | 11 → 5.9 KB a turn. `busy-rooms` on quiet cores sent 9.3 GB between nodes, and not 14.5. |
| A tree prefetches the nodes that it is about to copy or scan. | Busy: the copy went from 46 to 39 µs. |
| It also prefetches what their rows point to. | Loop: 17.0 → 15.5 µs for the copy. |
| Integers are appended with their marker, and short texts are compared without a call. | Busy, with the forms: the patch went from 27 to 17 µs. |
| A node that grows at its end splits at three quarters, and not in half. | Loop: 32 and 39 → 27 and 32 µs. |
| A thread caches 1,024 of each smallest block, and not 200. | Loop: freeing went from 3.7 to 1.6 µs, and the copy from 12.4 to 9.8. |

Three compact forms were weighed. The values of a record are 14 bytes.

| form | bytes a record | verdict |
| --- | --- | --- |
| A table of names for each patch | 21 to 23, estimated | It costs a look-up for each field. |
| LZ4 over the patch | about 22, estimated | It adds to the actor's core, after the long form was written. |
| A row repeats an earlier row's patch with other values | 18 to 20 | Chosen. The writer does less than before, and the reader needs no type for it, so a fold and an older build work as they did. |

Fresh seeds of the damaged patches found one flaw in the reader of forms: a standard map took a form that was a removal, which no writer makes, and a `Map` refused it. Both refuse it now, and 28,000 more seeds passed.

## Changes to a visit

A cold actor's turn missed the cache some forty times, one after another. Now a visit first fetches the actor, then all that it points to, and so on for five levels, and the loop does so for six visits at once.

Most of those pointers are private to a `BTreeMap`, a `Bytes` or the game. A method of `Data` and of each runtime type could reach only some of them. So `prefetch_parts` takes every word that looks like a pointer for one. It
never follows a guess, so a wrong one costs only time.

The loop no longer walks an actor's sessions, a heap of ready actors, or the trees of shards, running jobs and tombstones for each visit. A room looks at all its sessions after 64 bytes of deliveries for each, and not 4, which took a
tenth of the worker in `one-room`.

Each visit also changed the counts of two `Arc`s that all workers share, from the loop and from its worker. Now they go back to the loop with the report. And the loop wakes one worker, which wakes the others. In `one-node` at 200,000 a
second, handing visits out had taken 8% of the loop, and waking threads 10%. Groups whose patches are small may last 400 µs, and not 100, since `one-room` spent 12% of its worker on its map of members. These three were made from profiles, and not timed alone.

## The idle time of a busy actor

An actor stands still from the end of a visit until the loop has begun the next. With a gap *g* and a load *ρ*, its visits settle at a cycle of *g* ÷ (1 − *ρ*), and it falls behind for good if that needs more than a slice. A busy loop makes *g*
2 ms or more, and slices ended at 8 ms, or at 1 ms whenever the mailbox had been emptied.

Now the loop looks for results twice in a pass, an actor keeps the slice that it has just needed, and slices grow to 24 ms while the lane has a worker to spare.

## On quiet cores

One run each, on 32 cores, with all that had changed elsewhere by then. The last two runs of `busy-rooms` were cut to 26 s, with both drains, and those of `one-room` to 5 s.

| after | `busy-rooms`: main number; quiet p99 | `one-room` at 120,000 a second: median; p99 |
| --- | --- | --- |
| nothing | 7.1 s | |
| shadows, forms, and the tree's prefetching | 7.1 s; 1.4 s | |
| the loop's shorter path | 3.9 s, in a run half as long; 1.0 s | 19 ms; 35 ms |
| longer slices and groups, fuller nodes, larger caches, and a visit's prefetching | 146 ms; 38 ms | 5.8 ms; 14 ms |
| all changes, with `busy-rooms` whole, on a host that took 1 to 3 cores away | 4.3 s; 1.4 s | a p99 of 31 ms |

So it was a wrong guess that cheaper records alone would do. The goal of 40 ms is still missed, and the worst delays are 72 ms even without a drain. What the move adds to those was not traced.
The last row suggests that such a room has little to spare. It also differs in its length and its commit, and no whole run on a quiet host has told those apart.

The visit's prefetching shows no gain in `drain-one`, which cost 165 to 197 µs a message before and after. In a busy profile the misses had only gathered in one place. That loop pays mostly for its passes, and not for its messages.
In `shooter`, 14% of a node still compares the rooms' `BTreeMap`s with their shadows.

## What failed, or wasn't built

- **Comparing two `BTreeMap`s in blocks,** with their rows prefetched: 7.3 → 6.0 and 6.5 µs for 220 cold records, and nothing for warm ones. On a fragmented heap it gained nothing at all: 9 to 11 µs for 220
  records and 30 to 38 for 1,000, either way. Not kept. That is about 8 GB a second, which seems to be what one core can read here. Only a `Map` avoids it.
- **Comparing and freeing on another thread.** Those take 7 µs in the loop now, and each record would go through two cores' caches. A state that can't be written would also have to take back the turns behind it.
- **A visit that takes mail and hands in entries while it runs** would end the gap. But credit, resends, snapshots and the fence all count on the actor's coming home between visits. [Handing in alone](interims.md) turned out to be possible.
