# Disks that were all slow stopped a cluster, also after the load had gone

**Found by** the tester of stress, a model, as stress-4, and by the case `slow-syncs-stop-all-turns`.

**How it showed.** On 15 disks of 3 MB/s, nearly all of 3,000 actors were silent a minute after all clients had left. With syncs of 1.5 s, no turn ran at all.

| the cause | the fix |
| --- | --- |
| A replica was replaced after 3 s, and each new segment wrote the open batches again. | Only a silent one is. One that answers gets four of its writer's own syncs, and twice as many for each older segment (`log/laggards.rs`). |
| A disk that was 256 MB behind counted as failed until a restart. | It is given nothing beyond 64 MB. The writers keep their batches, for their own disks too. |
| A lease was over before the commit that granted it. | While commits are slow, a replica grants leases without its disk. That ends once a batch has taken four times as long as the last. |
| A node between two slow syncs reported 0 ms, so its peers looked sick. | The next batch is timed at once, and counts for no less than the last. |
| The node with the longest queue emptied itself. | None does so for its disk while its peers' syncs take over 100 ms. |

**What was turned down.** A longer lease. A replica that restarts counts on the configured one, so the longer one would have to be stored, and each failover would wait for it. A lease never needed the disk: it lives in the replica's memory.

**Wrong guesses.** We expected the first three to be enough. The story then showed the fourth, and the real case the fifth.

**The tests** are in `sim/src/scenes/slow_disks.rs`. The simulator now draws syncs of seconds on all disks, and its disks can have a rate. On real nodes all 3,000 actors answered within 28 s of the load's end, and 324 answers came in 30 s of slow syncs.

**The cost.** A disk that hangs no longer drains its node at once; the node is named, and empties itself as a sick one. A writer with a slow disk is slower to replace a replica whose disk hangs. The peer protocol gains two messages.
