# A node's fixed costs, the commit interval, and a drain's worst waits

**The problem.** `drain-one` had a main number of 23 to 40 ms and a median of 5.2 ms, and `third-of-the-fleet` 44 to 114 ms. A node with 2,000 players and 300 messages a second took 41% of a core.
The goals are 10, 2.5 and 25 ms, and 15%. **All four are still missed.** We planned to make a commit cheap, shorten the commit interval, and pin the threads. Two of those plans were wrong.

Unless a row says otherwise, figures are from shortened runs of release builds on 32 quiet virtual cores, with a folder as the store. Those builds had switches, and noted every step of over 1.2 ms.

## Fixed costs

| change | how we knew | its own gain |
| --- | --- | --- |
| The sentinel sleeps on a timer that the loop starts and stops around its turns. | It woke three times for each pass that had a turn. | On light nodes of a busy machine, 10 wake-ups a second in place of 330, and 0.04% of a core in place of 0.5%. The loop's two further system calls were not timed. |
| The credentials' files are parsed only when their inodes or dates have changed. | 0.8% of the machine in `fleet-200` | That thread takes 0.04% of a core in place of 0.08%. |
| A review of a log's replicas reads only the members' rows, and seats all logs only when the active nodes change. | 1.4% of the machine in `fleet-200` | Not measured. |

**A commit did not get cheaper.** A third of a sync is the file system's: on ext4 without a journal, a write that changes the file's date also writes the inode. A loop of writes slept 2.1 times for each, and 3.0 times once they were 5 ms apart.
A process can't switch those dates off.

## The commit interval

Six light nodes changed their interval every second within one run:

| interval | % of a core | wake-ups a second | median, ms |
| --- | --- | --- | --- |
| halved while the loop has time, as it was | 43.8 | 8,500 | 2.5 |
| **2 ms** | **38.3** | **6,900** | **3.3** |
| 8 ms | 20.0 | 2,400 | 8.6 |

A node with many clients who rarely send now keeps the configured 2 ms. Callers in a loop still get the short interval, since their rate depends on it.
We didn't go on to 8 ms by default: that would more than double a light cluster's delays, and so its main number. An operator who prefers the CPU time can set `commit_interval_us = 8000` and `commit_halvings = 0`.

`drain-one` gains little from a shorter interval, because its loop is nearly full. Each row is the range of four runs, in which the switches took turns.

| | median, ms | p99, ms | a node, % of a core | its loop |
| --- | --- | --- | --- | --- |
| 2 ms, as it is | 5.2 to 5.8 | 10.4 to 11.6 | 129 to 140 | 83 to 91 |
| 2 ms, with the loop, the clients' thread and the disk's pinned | 5.3 to 5.8 | 10.5 to 11.7 | 130 to 139 | 85 to 90 |
| 1 ms, and four batches in flight | 4.7 to 5.3 | 9.0 to 9.9 | 153 to 157 | 96 to 99 |
| that, pinned, with clients read at once | 4.5 to 4.7 | 9.0 to 10.2 | 160 to 166 | 99 to 101 |
| the same at 0.5 ms | 4.3 to 4.7 | 8.9 to 9.5 | 165 to 168 | 99 to 101 |

The main numbers were 24.5 ms as it was, 27.8 pinned, and 26.6 and 25.4 pinned at 1 ms. So the limits for halving stay as they were.

**Pinning was a wrong guess.** In [the patch](attempts/own-cores.patch), a thread that waits for a core finds an idle one and wakes there, so nodes can share a machine. But the loops waited for under 0.5% of the time anyway.
The other threads' waits, of 7 to 10%, stayed the same, and are probably the time that an idle virtual core takes to wake. We didn't check how long threads kept their cores.

## The worst waits

Nearly all of them are messages by way of a player's actor, which need two commits. These three changes were timed together, in turn with the old behaviour:

| | old | all three |
| --- | --- | --- |
| `drain-one`: main number, ms | 28.7, 22.0 | 27.5, 21.7, 24.2 |
| its syncs of over 5 ms, from the drain on | 129, 111 | 43, 38, 40 |
| `third-of-the-fleet`: main number, ms | 46.5 | 32.6, 38.0 |
| its seven worst waits, ms | 37 to 63 | 27 to 44, 31 to 46 |
| its syncs of over 5 ms | 125 | 63, 76 |
| slowest drains of both, s | 3.9 to 4.4 | 4.0 to 4.5 |

- **A folder's objects are synced in pieces.** After each drain, the syncs of all nodes stalled together for 7 to 15 ms, about when they wrote checkpoints to the same disk. The fall in slow syncs is probably this change's.
  A cluster whose store has its own disks gains nothing.
- **A drain's data leaves in the time that its clients take.** In `third-of-the-fleet` the worst waits fell into the first two seconds, when all shards moved and the nodes used up their quotas of CPU time.
  Two earlier runs had 132 and 98 ms, with other intervals and pinning. As [before](worst-waits.md), `drain-one` gains nothing from this.
- **Freezing a socket only after 15 quiet milliseconds** should have kept a freeze from overtaking an answer. A freeze overlapped 5 of the 16 worst waits of `drain-one` without it, and 6 of 24 with it.
  That is no clear gain, so it is [a patch](attempts/freeze-after-the-answer.patch), and the figures above include it.

## Huge pages, once more

We collapsed the heaps of a third of 45 nodes with the load of `fleet-200`, from outside and in the middle of a run. Those nodes then took 4.7% less CPU time than the others, in each of two runs.
[The earlier patch](attempts/huge-pages-in-the-background.patch) would do that from inside, but its stalls and its effect on the budget of memory need timing first.

A program's code can get huge pages without a private copy. One section with `.p2align 21` makes the linker and the loader align it, and `MADV_COLLAPSE` then works on the shared page cache.
On a busy machine four runs gave 0, 16, 5 and −4%. On the quiet machine the kernel refused the call, so the gain is unknown.

## What is left

- **The loop of `drain-one` is 85% busy.** Its p99 is 11 ms with no drain, and many of the worst waits overlap nothing but commits and mailboxes of 4 to 8 ms. Work must leave the loop before a shorter interval can pay.
- **A fence takes 4 to 9 ms, and a socket's freeze 2.7 ms at the median and up to 13.** A relayed message can meet both.
- **A light node wakes 23 times for each message,** with the idle pings of that day. Serving the sockets on the loop's own thread would save some of those, and was not built.
