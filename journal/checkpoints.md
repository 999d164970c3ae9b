# State at rest

**The problem.** The first version had only the log. To trim it, or to replace one replica, a node wrote all of its actors into a new segment on three disks.
So a drain made the drained node's *neighbours* rewrite their whole state, every actor stayed in memory for ever, and a recovery read everything before
anybody could play. All three grew with the state, not with the traffic.

**The design.** A node uploads the actors that have changed every 4 s, packed many to an object, and notes where each one is in a catalog. The log is then
needed only since the last checkpoint. A drain moves a sleeping actor as a pointer, a recovery hands out pointers and the log's tail, and replacing a
replica copies nothing.

**Choices.** Apart from [SlateDB](slatedb.md), the losers here were rejected by argument and not built.

- *One object for each actor* is simpler, but a node with 10,000 busy actors would make 2,500 requests a second.
- *A manifest in the store, written conditionally*, would be a second source of truth beside the log, and not every store has conditional writes. Instead,
  objects never change, and count only once a log points to them. What a deposed node uploads is only garbage.
- *Stopping all actors for a checkpoint* costs a pause that grows with the state. Instead, the log gets a cut, and each actor's image is captured a few at a
  time, but always before it changes again.
- *Deleting objects by age* would make a right answer depend on clocks. Asking each node in turn for its references is wrong too, since a pointer can move
  from a node not yet asked to one already asked. So a round first pins all members, and confirms the membership in the directory
  (`snapshots/collector.rs`). The price is that nothing is deleted while a dead node awaits recovery.
- *Letting a drain wait for the store* would tie the main job to one more service. If no checkpoint comes, the writer copies its untrimmed log to the new
  replicas instead (`log/backfill.rs`).

**Figures** of single runs on one machine with 32 virtual cores and one disk. No run lost, repeated or reordered a message.

| workload | result |
| --- | --- |
| `heavy-state` | The drain took 2.8 s, and recovery from a kill 2.4 s. 2.04 bytes were stored and 2.28 written for each byte of state. The main number was 47 ms, against a goal of 30; the recorded stalls were syncs of 35 to 42 ms on the shared disk. |
| `sleepers` | The drain took 4.05 s (goal 4), the main number was 56 ms (50), and waking took 158 ms at p99 (150). Memory ended at 694 MB (400). |

The memory of `sleepers` peaks at 2.6 GB while the actors are created. We suspect that the allocator can't give fragmented pages back, but haven't shown it.

**What is weak.** If the index of a dead node's checkpoint is damaged, all of that node's actors wait, not only those in the damaged part.
