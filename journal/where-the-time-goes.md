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
