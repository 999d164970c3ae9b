# The worst moment of a roll

*Partly superseded. The pace is now [planned from a deadline](deadlines.md), and a new replica [copies no state](checkpoints.md).*

**Problem.** `rolling-50.toml` missed its 10 s for a drain, and its main number was three times its control's. Most drains took 6 s and
most of the roll was calm, so we looked at single moments: the nodes' logs around each slow drain, and a profile of each worst 0.4 s.

The *short roll* is that workload with `warmup_s = 5`, `duration_s = 30`, and one event that drains 15 nodes from 10 s on.

| what we saw | cause | change |
| --- | --- | --- |
| The worst delay came 2 s after the *last* drain. | Balancing resumed, and 80 nodes gave shards and doors to the few new ones at a drain's pace. | Nobody waits for balancing: its shards go at an eighth of the pace, and a node gets one door at a time. |
| An empty node waited 5 s for a writer that had just started. | A new node chose as keepers whoever had linked first, often nodes that drain. Its state counted as zero for 5 s, so it then replaced them at the least pace. | A new log dials its best keepers first, and what arrives counts at once. |
| An empty node waited 12 s for an old writer. | On a long beat the pace starts low, and rose only in a tick in which it never gave way to turns. We think that these were the hot rooms' nodes, which have no such tick. | Such a tick moves it towards a quarter of the top pace. |
| Every delay doubled for 0.2 s when drained nodes restarted. | They read their old files 8 MB at a time, in front of the others' syncs. | They read 256 KB at a time. |
| Five cores went into page faults as the first drains began. | The [reserve of memory](stalls.md#fresh-memory). | Dropped. That alone didn't move the main number. |

| the short roll, in turn, seeds 9400 to 9402 | before (9cbc9b5) | after (bda0a2a) |
| --- | --- | --- |
| main number, ms | 1,260, 218, 167 | 172, 133, 128 |
| slowest drain, s | 16.9, 13.6, 17.0 | 6.1, 6.8, 6.2 |
| CPU for a message, µs | 298, 276, 278 | 284, 283, 279 |
| directory reads' p99 in drains, ms | 27, 28, 17 | 51, 24, 40 |

The changes were timed together, so we don't know each one's part. The price is that a new node takes some seconds longer to get its
share, and `decant roll` waits for that. The directory's reads are no better, and perhaps worse.

**Not chosen.** A higher floor on the pace would also have ended the long drains. But that floor is a fixed time for a node's whole state,
so a node with gigabytes would pay for it in its players' delay.

**Wrong guesses.** We took the spikes at the restarts for the cost of tearing down namespaces, or of 400 handshakes; the profile showed idle
cores and slow writes. And we had blamed the directory's slow reads on its sharing the disk. With etcd's folders in memory their p99 was
27 ms, against 4 when quiet, in one disturbed run. That leaves the watches: each write goes to every node.

**The worse runs.** Between those two commits, five runs of the short roll were disturbed, as the host took cores away or builds shared the
machine. They gave 352, 644 and 1,348 ms, and two failed: one at 5.9 s, and one collapsed. There about 9 of 32 cores were gone for minutes,
so the cluster was overloaded before its first drain. No drain ended in 90 s, 32 nodes were given up and clients reconnected 538,286 times.
Of its 7 million acknowledged messages none was lost, repeated or reordered. Two undisturbed runs gave 361 and 123 ms. The one with
etcd in memory gave 452.
