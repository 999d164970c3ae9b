# Disks that go back together

**The problem.** If two or three disks of a log come back from snapshots, they agree with each other. A recovery noticed that only if the directory named a later checkpoint, and
that is written at a trim. Trims are 200 ms apart for each member, so 80 s at 400 nodes. Within that time acknowledged turns were lost without a word.

**Options.**

| option | blind for | cost |
| --- | --- | --- |
| Write each checkpoint to the directory | One checkpoint | 100 writes a second at 400 nodes, each sent to 400 watchers |
| Have the collector write all nodes' checkpoints in its one record | One round of the collector | Kilobytes to every watcher, and no news while any node is silent |
| Have neighbours remember it | Nothing, unless they went back too, which is the usual case | A field in each pong |
| **Ask the object store** | One checkpoint | One listing, and only if most of the log's replicas have restarted |

**The decision.** The store has each checkpoint's index already, under a key with its writer and its number. A recovery that rests on restarted replicas lists those, beside its reading of the log.
If one is later than the log, the actors stop and status says why. A salvage then goes on from that index.

An index alone proves nothing, since it is uploaded while its cut is being committed, and a crash can come between. To hold the whole upload back would cost a salvage the last turns of a
node that had lost its replicas. So only the index's second copy waits for the commit, and only that counts. Nodes of format 8 didn't wait, so their logs aren't checked.

**What stays** has [since been narrowed](bugs/disks-went-back-by-less-than-a-checkpoint.md). Turns since the last checkpoint are known only to the log's disks. If those forget them together, every byte that the cluster can read is as after a loss of power at that earlier moment.

**Tests.** `sim/src/scenes/old_disks.rs`, with trims as rare as among 400 nodes. At b810d9e1 its judge finds an actor running without an acknowledged turn.
On four real nodes, all disks were set back by 1, 3 and 5 s, once each, and all 100 counters stopped. In the first two runs only this check noticed it. With two disks set back, all answers were right.
