# Checkpoints in step, and the order of a pass

**The problem.** `drain-one` has a main number of about 20 ms, a median of 5 ms and 170 µs a message. `shooter` has 17 ms, 2.1 ms and 193 µs. We traced the worst waits again,
and tried a dozen changes. **None showed a gain that was worth keeping, so the runtime is unchanged.**

## What the worst waits overlapped

These are one shortened run of each workload at fa785400, on 32 quiet cores, with [the tracing](attempts/trace-of-waits.patch). Their main numbers were 28.7 and 26.6 ms.

| the seven worst waits, ms | `drain-one` | `shooter` |
| --- | --- | --- |
| a fence of 6 to 17 ms | 33, 29, 21 | 30, 29, 24 |
| commits or writes of the log that took 5 to 24 ms | 22, 22, 21 | 27, 25, 24, 23 |
| a generator that was late, beside a checkpoint | 21 | |

Most waits of over 2 ms for a core were behind the S3 server. In 14 s, `drain-one` had 356 bursts of delays over 10 ms and 12 over 20. So its goal of 10 ms is below its ordinary delays, and no stall's end would reach it.

## Staggered checkpoints

A trace of four nodes showed that they all cut their checkpoints within 70 ms. They start together, a drain makes those that lose a replica cut together again, and each then keeps its phase. The S3 server
took four cores or more at those moments, and three of the four worst waits fell into them. So [the patch](attempts/staggered-checkpoints.patch) gives each member a slot of the interval, by its rank.
It passed the stories and 1,000 fresh seeds.

| shortened runs, in turn | main number, ms | bursts over 15 ms after the drain |
| --- | --- | --- |
| eight nodes on quiet cores, in step | 22.0, 21.7 | 26, 30 |
| staggered | 29.6, 20.2 | 31, 18 |
| staggered, on a beat of 1 ms | 21.3, 31.7 | 7, 10 |
| four nodes with less load on a busy machine, in step | 16.0, 16.7, 38.5, 33.5 | 2, 1, 7, 4 |
| staggered | 16.9, 16.7, 40.7, 23.9 | 2, 0, 2, 1 |

**That was a wrong guess about the main number.** The two worst waits of the quiet runs, 38 and 41 ms, were in staggered ones. Both came in the drain's first second, beside
a checkpoint that a change of replicas had forced. Those cuts can't wait for a slot, since the drain waits for them.

## The order of a pass

One build had [switches](attempts/switches-of-a-pass.patch) that took turns every 0.7 s, six times each, in one run without a drain on 32 quiet cores. Delays are the medians of the figures for each 100 ms. CPU is a node's,
in hundredths of a core. A write of the log took 0.45 to 0.5 ms in all rows.

| `drain-one` | median, p99, ms | CPU; the loop's | a commit, ms |
| --- | --- | --- | --- |
| as it is | 5.00, 10.5 | 129; 79 | 1.34 |
| timers ring a third of a beat before the cut | 4.96, 10.0 | 129; 80 | 1.32 |
| acknowledgements and appends leave before the rest of a pass | 4.97, 9.9 | 126; 78 | 1.26 |
| peers are written to before threads are woken | 5.04, 10.0 | 128; 79 | 1.33 |
| the loop runs turns for 3 ms, not 1 | 5.13, 10.5 | 131; 80 | 1.37 |
| those four together | 5.04, 10.0 | 130; 80 | 1.27 |
| four background visits at once, not 16 | 5.09, 10.5 | 130; 80 | 1.38 |
| a cut that waits for no turns | 4.92, 10.2 | 123; 76 | 1.20 |
| a beat of 1 ms | 4.37, 9.1 | 156; 95 | 1.36 |
| and four batches in flight, with clients read at once | 3.89, 8.3 | 161; 98 | 1.39 |
| the heap collapsed into huge pages, later in the run | 4.66, 9.3 | 123; 76 | 1.19 |
| and a beat of 1 ms, with four batches in flight | 3.99, 7.6 | 154; 96 | 1.23 |

In `shooter` the loop takes 99% of a core. No switch moved its median of 2.13 ms by more than 0.08, and huge pages gave 2.01.

- **Writing to the peers first** took three nodes of `shooter` from 1.25 to 1.13 ms on a busy machine. Eight on quiet cores had 2.19 against 2.13, so it was dropped.
- **The cut that waits for no turns** raised the p99 of three nodes from 6.8 to 7.3 ms, and had [lost before](links.md#what-failed).
- **A beat of 1 ms** costs a fifth more CPU time, and didn't lower the main number.
- **Huge pages** are the one change that lowered both delay and CPU time, by about 7% and 5%. But on these machines the first touch of one takes 6 to 8 ms, and a collapse 8 to 11, since the host must back it.
  Only a third of the heap was still huge 10 s after the collapse, probably because the allocator's purges split the pages. jemalloc's own `hpa` kept 83% huge in its eager style, which takes those faults on any thread,
  and had made 14% huge in its lazy style. A design that pays needs both that allocator and [a thread that warms each page](attempts/huge-pages-in-the-background.patch).

## Measured, and left alone

- **Shrinking an image's finished entries.** The largest node had 301 and 311 MB with it, against 302 and 308.
- **The walks over a shard inside its pause** take 0.2 ms at the target and 0.2 to 0.3 at the source, for 300 actors or more. Prefetching halves the first.
- **Giving a wing to another thread** makes the kernel walk its sockets: 0.3 ms for 1,250, and 2.5 ms for 8,000. Changing the interest of a wing that stays registered takes 0.02 ms.
  The nodes of `drain-one` changed their spread 56 times in that run, so this may matter to larger ones.

## What is left

The loop is the limit of both workloads, and its profile is flat. A shorter beat pays once there is a loop for each core, or a message costs the loop half as much. After that, the directory's claim must leave the fence.
