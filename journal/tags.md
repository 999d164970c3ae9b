# Finding actors

## The problem

An actor could be reached only by its key. A lobby browser, or "which match is Ann in?", needed an index actor that the game kept right
by hand, and no game could: a reset, a restore and a rewind change a state without running its code. `decant actor list --kind` read the image of every
sleeper to learn its kind, so ten actors beside a million took 16 s.

## The design

**Tags are a function of the state, and are never logged.** So whatever changes a state changes its tags, and the log, the checkpoints and the moves
of awake actors know nothing of them. A visit derives them at its end, and tells the host if they differ. Only a sleeper's tags are stored, as a *label*
in its `Place`, which already travels with moves, recoveries and indexes. The label names the kind too, which is what makes a listing fast.

Each host has postings for its own actors, in the order of their ids. It answers under its lease, once the log has committed the index's last change.
So the lag is none: an answer has every acknowledged turn. A query asks the owners of the lowest ids: 8 nodes, then 64, then all.
An answer names the ranges that it covers, and the rest are asked for again, so a move or a crash needs no code of its own.

## Options

None of the others was built. The figures in this table are counted, not measured.

| | beside the shard (chosen) | index actors that get letters |
| --- | --- | --- |
| a turn that changes a tag | nothing more is logged or sent | a letter and a turn for each tag, both logged |
| a rare tag at 400 nodes | 800 messages in 3 rounds | 2 messages |
| a hot tag, such as `state=open` on a million | 16 messages; changes stay on their nodes | one hot actor, or a split into buckets that a query must then ask |
| two tags | intersected where they are | one actor's list is sent to the other, or each actor is asked |
| lag | none | a letter's, which has no bound while an index actor is behind |
| reset, restore, import, rewind, release | nothing to do | each must send the difference, from tags that it has stored for that |

Index actors win only where rare tags are asked for very often in a large fleet. There each query costs every node one message, so the whole cluster's rate is about one node's.
A game with such a lookup should keep the answer in the player's own actor.

| question | chosen | the others |
| --- | --- | --- |
| How does a host search? | Postings, leaping to the rarest tag's next actor. | A scan of rows with a Bloom filter each needs no index, but reads 250,000 rows a node for each query. |
| How many nodes at once? | 8, 64, all. | All at once takes one round, but a hot tag at 400 nodes would send 400 pages to keep one. |
| How do sleepers learn of a release? | A worker reads their images. | Waking them runs a new game on them, and a rollback would then halt them all. |
| When? | When `TAGS`, `TAGS_VERSION` or `VERSION` changes. | On each new build needs no declaration, but reads every sleeper for each release. The test kit notices a forgotten `TAGS_VERSION`. |
| How does a handler ask? | An effect. | A built-in actor would cost four or five commits a query. |

## Figures

A game outside the checkout, in a release build. Four nodes and etcd shared 3 cores of a machine whose load was 60 to 110, so the tails are the machine's.
All actors slept, and none woke. Times are the median and the p99 in ms, for ten results.

| | 1,000 actors | 1,000,000 |
| --- | --- | --- |
| a rare tag, by the admin API | 0.7, 9.1 | 0.7, 8.8 |
| a tag that many have | 0.5, 5.2 | 0.4, 6.3 |
| a rare tag, from a handler, with its commits | 1.8, 11.9 | 1.9, 10.7 |
| a rare tag, by HTTP, which has a session for each call | 7.4, 17.8 | 7.3, 15.6 |
| two common tags that no actor has both of | 0.7 | 366, 398 |
| `decant actor list --kind`, for ten actors of another kind | 100 | 141 |

Two common tags with little in common are the worst case: the search leaps through the whole of the shorter list, in bounded steps between which turns run.
A game avoids that by a tag that joins the two.

That case was later made cheaper in two ways. A cursor walks to a near actor, and leaps from the index's root only after 16 steps. And an owner that is asked again no longer has both of its answers followed.
In the same setup, on four cores of a machine with a load of 140, two runs of 100 such queries had medians of 72 and 63 ms, and p99s of 126 and 138. The two changes were not timed apart, and only the cursor has a test.
The other queries' medians were 2.5 ms by the admin API, 1.5 to 2.4 from a handler and 5.7 to 8.6 by HTTP, alike at 1,000 actors and at a million. Their p99s were 8, 8 and 16 ms.

Deriving and comparing unchanged tags takes 36 ns for one tag, 57 ns for two, 0.3 µs for 11, 1.2 µs for 41 and 3.3 µs for 128.
A sleeper with three tags counts 430 bytes in the budget, with its row.

At a million, 20,104 queries were checked against the import while one node was killed and another drained. All were right and complete. The slowest took 3.2 s in
the crash and 68 ms in the drain. A roll to a new `TAGS_VERSION` took 42 s, and every sleeper had its new tags by its end.

## What went wrong

- A sleeper that a release had outdated kept all answers incomplete if it woke before it was read, since its row stays until it sleeps again. A waking now voids the row's label.
- A deleted actor's tags could stay in the store for good. A whole index had its old row before the new one, and an index of one object is never written again.
- In a roll, a sleeper that moves between two builds is labelled anew each time, and answers may be incomplete until the roll ends. Labels for both builds would double the index.
