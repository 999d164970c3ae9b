# Where the time of a drain goes

The lab's report has these figures under `drains.time`. Each table is from three runs on fresh seeds, on 32 quiet virtual cores (AMD EPYC), with
`decant-lab run workloads/NAME.toml --snapshots folder`. A cell has the three runs in order, or their range.

The full size is 2 million players on 400 nodes. These are the largest sizes that one machine holds: `fleet-200` has half of the nodes and a fifth of the players,
`third-of-the-fleet` has the full density on a few nodes, and `big-nodes` has large nodes.

## At 7d97cce5

| | `fleet-200` | `third-of-the-fleet` | `big-nodes` |
| --- | --- | --- | --- |
| Verdict | **failed** (42 reconnects), passed, **failed** (1) | passed | passed |
| **Slowest drain** | 57, 46, 47 s | 4.3, 4.3, 4.2 s | 13.1, 14.5, 14.3 s |
| Its limit | 1.6 s | 0.8 s | 0.5 s |
| **Main number** | 70, 34, 25 s | 203, 53, 57 ms | 15.5, 3.5, 3.7 s |
| Its limit | about 0.1 s | 4 ms | 4 ms |
| Actors gone: half, 90%, last (median run) | 22, 31, 33 s | 1.6, 1.7, 1.7 s | 7.8 s |
| Connections gone | 37, 42, 45 s | 3.9, 4.0, 4.0 s | 9.1 s |
| Replicas gone, and safe | 37, 44, 47 s | 4.2, 4.3, 4.3 s | 14.5 s |
| A quiet message: median | 927, 391, 186 ms | 4.8 to 4.9 ms | 106 to 142 ms |
| The slowest 1% | 8.8, 4.6, 1.4 s | 10 to 11 ms | 259 to 352 ms |
| The slowest 1% in the drain | 59, 29, 19 s | 49, 22, 22 ms | 7.8, 1.6, 1.3 s |
| CPU time for a message | 414 to 455 µs | 317 to 334 µs | 71 to 73 µs |
| Cores until 90% were safe: in programs | 52% | 28 to 31% | 43% |
| In system calls, mostly sending | 27% | 17% | 17% |
| In interrupts, delivering packets | 17% | 8% | 14% |
| Waiting for the disk | 0 to 1% | 2% | 0% |
| Idle | 2 to 3% | 39 to 44% | 26% |
| The median draining node's loop: ran, waited for a core | 4 to 6%, 74 to 89% | 45%, 5% | 40 to 54%, 11% |
| The last node's | 4 to 6%, 76 to 82% | 43 to 47%, 5% | the same node |

**How the limits were counted.** Moving a socket costs 155 µs of CPU time and an awake actor 36 µs, and a shard's writes cost etcd 20 ms. These are measured costs, and a message needs no less than the
76 µs of `decant-lab floor`.

- In `fleet-200`, 60,000 messages a second then need 4.6 cores, and the generators 4. Fifty nodes with 2,000 sockets, 5,000 actors and 12 shards need 37 CPU seconds, or 1.6 s of the other 23 cores.
  The main number's limit is two of its commit intervals, of 49 ms.
- The other two have cores to spare, so one node's own work is the limit. Sockets and actors move on separate threads, so it is 5,000 sockets for `third-of-the-fleet`, and 12,000 on four threads for `big-nodes`.
  The main number's limit is a message through a player's actor, with its two commits, and one fence.

**Why the last were last.** In no workload did the last node have more to move: its actors and connections were within 3% of the median node's. The tail from 90% to the last is 2 to 6 s of 47 to 57 in `fleet-200`, and 0.1 s elsewhere. So there is no tail to spread.

**What follows.**

- `fleet-200` is busy: its loops wait for a core more than three quarters of the time, and messages take a second before any drain. Each node must be given less to do. Upkeep and lateness come first, since they are the work that no player asked for.
- `third-of-the-fleet` waits for its own pace, by design. Its main number is made of single stalls, which have to be traced.
- `big-nodes` has a quarter of its cores idle while messages wait 100 ms, so one loop is the limit. That needs partitions. Three to five seconds of its drain pass after the last connection has gone, which the report counts under replicas. The cause was [a door that fitted nowhere](hubs.md).

## At 664e3f73: no visits for idle actors, and no frames for lateness

Only `fleet-200` was run, in turn with 7d97cce5. This commit lacks the later changes to checkpoints, buffers and hot actors.

| | 7d97cce5 | 664e3f73 |
| --- | --- | --- |
| Verdict | passed, **failed** (2 reconnects), passed | passed three times |
| **Slowest drain** (limit 1.6 s) | 61, 51, 46 s | 46, 55, 50 s |
| **Main number** (limit 0.1 s) | 78, 57, 40 s | 19, 38, 33 s |
| Actors gone: half, 90%, last (median run) | | 20, 28, 35 s |
| Connections gone | | 41, 45, 49 s |
| Replicas gone, and safe | | 43, 47, 50 s |
| A quiet message: median; slowest 1% | 851, 529, 580 ms; 9.9, 4.5, 4.9 s | 222, 573, 235 ms; 2.2, 6.5, 3.1 s |
| CPU time for a message | 442, 448, 427 µs | 400, 388, 412 µs |
| Cores: programs, system calls, interrupts, disk, idle | | 52%, 25%, 16%, 1%, 6 to 8% |
| The median draining node's loop: ran, waited for a core | | 4%, 84 to 89% |
| The last node's | | 4%, 77 to 83% |

**What stands in the way.** A message is 9% cheaper, and the machine is still full, so players still wait for half a minute. The last node again had no more to move than the others.
Halving the CPU time needs a profile of a node inside this very workload, and fewer packets: system calls and interrupts are still 41% of the cores.

One lead is untested. A draining loop runs only 4% of the time, where the average node has 11% of a core for all its threads, and 6 to 8% of the cores idle. The lab weighs a loop by the square of its recent use, which may starve just those nodes.

## With a gateway for each partition

These ran in turn with 7d97cce5, both in the newer lab. The new side was a merge that had the partitions' gateways, the detours, the heartbeats and the spread of a drain's data, and lacked the hubs' own queue.
In the runs with a star, the host kept the machine's cores waiting for 900 to 1,850 s in all, against 2 to 15 s in the others.

| | 7d97cce5 | new | limit |
| --- | --- | --- | --- |
| `drain-one`: main number, ms | 28.5, 385\*, 24.7 | 24.3, 23.8, 165\* | 4 |
| its quiet median, ms; CPU time, µs | 5.5 to 5.8; 176 to 180 | 5.8, 4.9, 10.4\*; 166 to 183 | 0.9; 46 |
| `third-of-the-fleet`: main number, ms | 40.5, 194\*, 59.6 | 30.3, 36.9, 238\* | 4 |
| its slowest drain, s; CPU time, µs | 4.3, 6.1\*, 4.2; 326 to 337 | 4.1, 4.3, 6.2\*; 305 to 323 | 0.8 |
| `busy-rooms`: main number, ms | 63, 1,205\*, 114 | 54, 53, 34,056\* | |
| `big-nodes`: main number, s | 7.3 (**failed**), 24.8\*, 8.2 (**failed**) | 0.86, 0.83, 37.1\* | 0.004 |
| its drain, s | 15.1, 13.4\*, 15.1 | 6.9, 7.1, 14.2\* | 0.5 |
| its quiet median, ms; CPU time, µs | 91, 410\*, 105; 73 | 104, 96, 707\*; 75 | |

No run had an error, and the old runs of `big-nodes` failed by their deadline.

**The gateways' own threads did not lower the quiet median of `big-nodes`,** and cost it 3% more CPU time. So the limit there is the one host, or the machine. Its drain is nine times calmer, but these runs don't say which change did that.
The small workloads are no dearer. The starred run of `busy-rooms` shows a cliff: with a fifth of the CPU time taken away, its rooms fell half a minute behind. The old code's starred run lost only half as much time, so the two can't be compared.

## At d72db747: `fleet-200`

It ran in turn with 7d97cce5, both in the newer lab, on a quiet host.

| | 7d97cce5 | d72db747 |
| --- | --- | --- |
| Verdict | passed, **failed** (18 reconnects), passed | passed three times |
| **Slowest drain** (limit 1.6 s) | 46, 50, 43 s | 29, 26, 30 s |
| **Main number** (limit 0.1 s) | 39, 40, 19 s | 7.4, 3.5, 5.2 s |
| Actors gone: half, 90%, last (median run) | | 9.7, 11.9, 13.1 s |
| Connections gone | | 22, 27, 29 s |
| Replicas gone, and safe | | 23, 28, 29 s |
| A quiet message: median; slowest 1% | 440, 283, 316 ms; 8.6, 2.8, 3.4 s | 100, 93, 103 ms; 0.29, 0.20, 0.28 s |
| CPU time for a message | 437, 443, 424 µs | 368, 363, 380 µs |
| Cores of the nodes; of the generators | 25; 3.6 | 21 to 22; 4.1 |
| Cores: programs, system calls, interrupts, disk, idle | | 51%, 25%, 16%, 2%, 7% |
| The median draining node's loop: ran, waited for a core | | 4 to 5%, 60 to 64% |
| The last node's | | 4 to 5%, 62 to 67% |

**What stands in the way.** A message is 15% cheaper, and the quiet fleet no longer queues. But the drain still fills the machine, and its connections take twice as long to leave as its actors.
The last node again had no more to move than the others. System calls and interrupts are still 41% of the cores, so the next gains are in fewer packets and in cheaper moves of sockets.

## At de633e16: `fleet-200`

It ran in turn with 7d97cce5, both in the newer lab. **Only the last new run had a quiet host.** In those with a star, the host kept the cores waiting for 160 to 1,230 s in all, and took 3 to 13% of the machine during the drain.
So the two sides can be compared only roughly, and only that one run can be set beside the table above.

| | 7d97cce5 | de633e16 |
| --- | --- | --- |
| The host's share during the drain | 13%\*, 8%\*, 4%\* | 8%\*, 3%\*, 0% |
| Verdict | **failed** (1 reconnect), **failed** (59), passed | passed three times |
| **Slowest drain** (limit 1.6 s) | 87, 69, 58 s | 51, 36, 24 s |
| **Main number** (limit 0.1 s) | 139, 90, 85 s | 37, 24, 3.1 s |
| Actors gone: half, 90%, last (the quiet run) | | 8.3, 11.8, 16.9 s |
| Connections gone | | 18, 22, 24 s |
| Replicas gone, and safe | | 21, 22, 24 s |
| A quiet message: median; slowest 1% | 1,529, 1,192, 1,936 ms; 10.2, 10.8, 9.2 s | 129, 239, 97 ms; 0.59, 2.9, 0.28 s |
| CPU time for a message | 432, 447, 400 µs | 367, 376, 356 µs |
| Cores of the nodes; of the generators | 21 to 22; 4.3 to 4.8 | 21 to 22; 4.1 to 4.4 |
| Cores: programs, system calls, interrupts, disk, idle (the quiet run) | | 49%, 26%, 16%, 2%, 8% |
| The median draining node's loop: ran, waited for a core | | 5%, 62% |
| The last node's | | 6%, 65% |

**What stands in the way.** The quiet run is a little better than the best of d72db747 in its main number, its drain and its CPU time, but one run proves no gain. The drain still fills the machine, and there is no slack:
with 3 to 8% of the CPU time taken away, players waited for half a minute, though none reconnected. On that machine [the code got no huge pages](huge-pages.md#on-32-cores), and etcd still sent 93,000 to 130,000 events to watchers.

## At 07f60e9e: hosts on threads

These ran in turn with 7d97cce5, both in the newer lab, on a quiet host. `busy-rooms` ran only twice on each side, for lack of time.

| | 7d97cce5 | 07f60e9e | limit |
| --- | --- | --- | --- |
| `drain-one`: main number, ms | 29.2, 25.2, 31.3 | 22.5, 20.9, 21.2 | 4 |
| its quiet median, ms; CPU time, µs | 5.5 to 6.1; 171 to 181 | 5.5; 174 to 177 | 0.9; 46 |
| `third-of-the-fleet`: main number, ms | 38, 54, 57 | 43, 43, 48 | 4 |
| its slowest drain, s; CPU time, µs | 4.2 to 4.3; 311 to 323 | 4.2; 311 to 323 | 0.8 |
| `busy-rooms`: main number, ms | 48, 59 | 52, 65 | |
| its quiet median, ms | 4.6, 4.5 | 5.0, 5.1 | |
| `big-nodes`: main number, s | 3.4 (**failed**), 4.3, 7.0 (**failed**) | 0.85, 0.80, 0.91 | 0.004 |
| its actors gone; connections gone; safe, s | 6.7 to 7.9; 9.4 to 10.3; 15 | 5.5 to 6.2; 7.3 to 7.4; 7.7 to 7.8 | 0.5 |
| its quiet median, ms; CPU time, µs | 103, 101, 103; 73 to 74 | 69, 67, 59; 85 | |
| its cores: programs, system calls, interrupts, idle | 43%, 17%, 13%, 26% | 50%, 19%, 15%, 16% | |
| its draining loop: ran, waited for a core | 38%, 10% (one run) | 38 to 40%, 36 to 39% | |

No run had an error, and the two old runs of `big-nodes` failed by their deadline.

**The hosts' threads lower the quiet median of `big-nodes` by a third, and do nothing for its drain.** With only the gateways on threads, its main number was the same, its drain took 7 s, and a message cost 75 µs in place of 85.
The loop now waits for a core as long as it runs, so the limit is the machine again, and a message has to get cheaper.
`drain-one` gains a quarter of its main number. `third-of-the-fleet` shows no gain, and `busy-rooms` may be a little worse. The huge pages' 7% shows in none of these.

## At 95dc6524: the last runs

These ran in turn with 7d97cce5, both in the newer lab, on seeds 9301 to 9303, and 9401 to 9403 for `fleet-200`. The host took 0.3 cores at most.
A few fixes came later and were not timed. One of them reverts be585746, the digests for moved channels, which may change the drains of `fleet-200`.

| | 7d97cce5 | 95dc6524 | goal |
| --- | --- | --- | --- |
| `drain-one`: main number, ms | 25, 177, 44 | 24, 20, 20 | 10 |
| its actors gone; connections gone; safe, s | 1.4 to 1.5; 3.5 to 4.3; 3.8 to 4.5 | 3.3 to 3.4; 3.5; 3.7 to 3.8 | |
| its quiet median; p99, ms | 5.5 to 5.6; 12.0 to 12.5 | 5.2 to 5.8; 10.4 to 11.9 | 2.5 |
| its CPU time, µs | 177, 176, 177 | 182, 171, 175 | 100 |
| its cores: programs, system calls, interrupts, idle | 28%, 18%, 10%, 43% | 32%, 17%, 8%, 43% | |
| `third-of-the-fleet`: main number, ms | 68, 46, 61 | 42, 35, 49 | 25 |
| its actors gone; connections gone; safe, s | 1.7 to 1.8; 3.9 to 4.0; 4.2 to 4.3 | 3.3; 3.9; 4.1 to 4.2 | |
| its quiet median; p99, ms | 4.8 to 5.2; 10.3 to 11.0 | 4.7 to 4.9; 9.3 to 9.7 | |
| its CPU time, µs | 339, 311, 333 | 317, 320, 327 | 150 |
| its cores | 30%, 19%, 12%, 36% | 31%, 18%, 10%, 40% | |
| `busy-rooms`: main number, ms | 85, 80, 97 | 74, 76, 58 | 40 |
| its actors gone; connections gone; safe, s | 1.3 to 1.5; 3.4 to 3.5; 3.7 | 3.3 to 3.7; 3.5 to 3.6; 3.7 to 3.8 | |
| its quiet median; p99, ms | 4.6 to 4.8; 24 to 28 | 4.9 to 5.3; 20 to 26 | |
| its CPU time, µs | 465, 456, 455 | 460, 472, 457 | |
| its cores | 27%, 19%, 7%, 47% | 29%, 17%, 6%, 47% | |
| `big-nodes`: main number, s | 9.6 (**failed**), 2.0, 4.5 (**failed**) | 0.77, 1.85, 0.99 | 0.05 |
| its actors gone; connections gone; safe, s | 6.5 to 7.8; 8.9 to 10.0; 14.7 to 15.2 | 6.6 to 7.1; 7.1 to 8.1; 7.5 to 8.6 | 6 |
| its quiet median; p99, ms | 113, 104, 99; 237 to 275 | 80, 142, 85; 205 to 375 | 8 |
| its CPU time, µs | 72 to 74 | 85 | |
| its cores | 43%, 20%, 13%, 24% | 51%, 19%, 14%, 15% | |
| `fleet-200`: main number, s | 38, 30, 72 | 2.3, 5.2, 1.8 | 0.3 |
| its slowest drain, s | 48, 36, 57 | 19, 23, 21 | 15 |
| its actors gone; connections gone, s | 34, 33, 54; 47, 33, 54 | 18, 16, 15; 19, 22, 20 | |
| its quiet median; p99, ms | 240, 187, 1,089; 6,656, 3,196, 7,759 | 157, 172, 162; 296, 355, 307 | |
| its CPU time, µs | 440, 430, 453 | 296, 335, 301 | 200 |
| its cores | 52%, 27%, 18%, 1% | 46%, 24%, 16%, 13% | |
| its last draining loop: ran, waited for a core | 5 to 6%, 78 to 89% | 4 to 6%, 54 to 66% | |

The shares of the cores are medians. Two old runs of `big-nodes` failed by their deadline, and all others passed.

**Every median main number fell, and none meets its goal.** `fleet-200` gained the most, with waits a sixteenth as long and a message 30% cheaper. Its quiet median is 160 ms, against 100 at de633e16.
A message costs the small workloads what it did, and `big-nodes` 15% more. System calls and interrupts still take a quarter of the cores in the small workloads, and 40% in `fleet-200`.

**Behind a load balancer,** `third-of-the-fleet` had a main number of 352 ms, in one run at cc8120ce. The median of all messages rose from 6 ms to between 37 and 81 for the four seconds of the handovers.
So everybody queues then, and the cause is no single stall.

**Four fault workloads were slower than before,** though they were to get no worse. Each figure is one run, and the two sides did not run in turn, so noise is not ruled out. We have not sought the causes.

| | [before](earlier-benchmarks.md#the-last-figures-before-partitions) | cc8120ce |
| --- | --- | --- |
| `overload-300`: drain; main number | 9.2 s; 33 s | 16.9 s; 45 s |
| `starved`: drain | 21 s | 37 s |
| `sick-node`: worst wait | 20 s | 26 s |
| `failover`: worst wait when a node falls silent | 2.36 s | 2.68 s |

At cc8120ce, `zone-lost` (1.08 s against 0.96) and `directory-outage` (95 ms against 88) stayed within their goals. `release` had 43 to 53 ms at 583319b2, against one earlier run of 30.
