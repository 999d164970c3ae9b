# A longer beat for a node that lacks CPU time

## The problem

[Waits in a drain follow the lack of spare cores](what-a-full-drain-costs.md). In `fleet-200` a message took 370 µs, and the goal is 200. **That is still missed.** It now takes about 310.

A *slice* had 18 nodes with the load that each has there, on four cores of a crowded machine, with a release build. A node took 120 to 130 ms of CPU time a second, for 300 messages.

| part of a node | % |
| --- | --- |
| the kernel, for links; for clients | 11; 8 |
| the links' codec, dictionary and TLS | 10 |
| visits, with the game | 14 |
| the rest of the loop: host, log, upkeep, passes, sleeping | 30 |
| the rest of the clients' thread | 11 |
| the log's disk; the object store | 7; 5 |
| directory, watchdog, admin, huge pages, other threads | 4 |

Below that the profile is flat. `memmove` has 6%, and none of its callers has 0.5%. All of the allocator has under 4%. No function of ours has 1.5%. So no diet gives much.

## What a beat and a pass cost

| the slice | ms a second | switches a second |
| --- | --- | --- |
| an interval of 49 ms, in steps of 6 ms | 126, 128 | 560, 600 |
| 98 ms, in steps of 12 ms, in the next run | 104, 106 | 400, 460 |
| in one run at 98 ms: nine nodes in steps of 6 ms | 116, 117, 115 | 510 to 560 |
| the other nine in steps of 12 ms | 103, 105, 100 | 410 to 440 |

So twice the interval saves 18%, even on cores that are full, and over half of that comes from the longer step.
**A wrong guess:** that a crowded machine batches by itself. The few nodes that are far behind do. All the others go on at their full rate, and take the cores from those few.

## What was built

The driver tells core how long its loop has had work and no core: its steps and its late wake-ups, less its CPU time. That needs no new system call, and it also sees a quota, and a host that takes cores away.
Above a quarter of the time the node doubles its interval, and below 8% it goes back (`load/commit_interval.rs`). The step, the lead of the reads and the delay of acknowledgements grow with it.

- It doubles at most twice, and to no more than 100 ms or a twelfth of the lease.
- A node with real-time traffic never does, and nor does one with 500 clients or fewer.
- A batch that is full leaves at the configured interval, or a move would get half of its rate. This came after the runs below.
- A third of the simulator's seeds let a slow node double, some of them six times.

These are short runs of `fleet-200` on 32 quiet cores, in turn, with 100,000 sleeping players and only the drain. They ended before the last checks, and no connection broke.
One build made all but the last row. It also had other changes to drains, and the second run without doublings lacked one of those.

| | main number, s | bystanders, s | drain, s | quiet median; p99, ms | µs a message | idle in the drain |
| --- | --- | --- | --- | --- | --- | --- |
| **with doublings** | 1.7, 0.86 | 0.51, 0.40 | 19.4, 17.9 | 156, 155; 294, 295 | 315, 309 | 14%, 16% |
| `commit_doublings = 0` | 3.3, 3.1 | 1.5, 1.3 | 23.9, 25.0 | 94, 89; 259, 199 | 368, 369 | 8%, 8% |
| the build before both | 2.7 | 1.3 | 23.2 | 94; 192 | 372 | 5% |

**The price is the quiet median.** That fleet's loops wait for cores before any drain, so they double then already. We took that, since it leaves the drain four more cores. One move was called off in the first run.
`big-nodes`, `third-of-the-fleet` and `drain-one` were not timed with it. By [earlier runs](where-the-time-goes.md), the loops of only the first wait long enough.

The thread for huge pages took 1 to 1.5% of a node in the slice, mostly to collapse again what was huge already. A stretch that has shown no hole now waits for 64 looks, and not 8. Its gain was not measured apart, and the thread still took 0.3 to 0.6 cores in one of these runs.

## What failed

| trial | result |
| --- | --- |
| The whole heap in huge pages, on six nodes of 18 | 2 to 5% less CPU time, for 20 MB more. Without purging and with today's thread, 1 to 3% for 15 MB. Today only 7 to 17 MB of 68 stay huge, since each purge splits a page. |
| `SCHED_BATCH` for all threads, so that a wake-up interrupts nobody | A tenth fewer switches, and 125.6 ms against 127.0 over five turns, which is noise. |
| Prefetching the rows of a `BTreeMap` before it is compared with its shadow. That comparison is 6.5% of a node of `third-of-the-fleet`. | A small program took 85 ns for each cold row without, and 79 to 118 with five sorts of prefetching. A warm row took 10 ns without, and 15 to 24 with. |

## What is left

A bare server takes 76 µs. Of the 310, we estimate that about 70 still go with beats and passes, and 60 with packets, of which a third are bare acknowledgements.
Records of our own for the links' TLS would save about 2.5%, and abbreviating a batch once for both replicas 0.5%. Neither was built. Nor were io_uring and dense handles, for [the reasons known](cheap-messages.md).
