# Commits, wake-ups and the bytes between nodes

## The timing of a beat

**The problem.** `drain-one` had a median of 5.5 to 6 ms on a beat of 2 ms, and a light load cost over 600 µs a message. Nearly half of a light node's CPU time is waking and being woken,
at 25 to 45 µs each on these virtual machines. A sync is three such wake-ups, and a node made two syncs in each beat.

**The method.** One build had switches that changed each second, in turn, within one run on 32 quiet cores. So each row is the median of three or four seconds of the same cluster.
Two turns of `drain-one` with the same switches gave 5.51 and 5.53 ms. CPU is a node's, in hundredths of a core. `light` has 3 nodes and 3,000 messages a second.

| `drain-one` | median, ms | p99 | CPU | of that, the loop |
| --- | --- | --- | --- | --- |
| as it was | 5.5 | 10.9 | 128 | 75 |
| a beat's batches share a sync | 5.6 | 11.0 | 126 | 75 |
| the loop doesn't sleep through the 0.8 ms before a cut | 5.1 | 10.1 | 135 | 81 |
| + an alarm that is no longer needed is put off | 5.0 | 9.9 | 135 | 80 |
| + the shared sync, with a wait of 0.3 ms at most | 5.0 | 10.3 | 130 | 79 |
| **+ peers are written to before a pass's turns too** | **4.9** | **9.7** | **128** | **77** |

| `light`, on a beat of 1 ms | median, ms | p99 | CPU | the disk thread's wake-ups a second |
| --- | --- | --- | --- | --- |
| as it was | 1.51 | 2.5 | 60 | 5,200 |
| + the alarm | 1.45 | 2.4 | 59 | 5,200 |
| + the shared sync | 1.52 | 2.5 | 55 | 4,100 |
| **+ a log stays on the beat until it has been quiet for four** | **1.58** | **2.4** | **51** | **3,500** |
| as it was, on a beat of 2 ms | 2.10 | 3.5 | 44 | 3,100 |
| all of it, on a beat of 2 ms | 2.18 | 3.5 | 39 | 1,900 |

So a busy node answers a ninth sooner at the same cost, and on a given beat a light one costs a seventh less. A node's own batch may wait longer for company than in these runs. That is
meant for zones that are far apart, and was not measured there.

**Without the switches the gains were smaller,** in one run each. `drain-one` had a median of 5.2 ms at 174 µs. `light` had 1.5 ms at 644 µs, against 662 before. By their 5,000 wake-ups
of the disk's thread, its nodes seem to spend the gain on a beat of 0.5 ms, which buys little: 1.36 ms against 1.45. `commit_halvings = 1` should give the 510 µs above, and is probably
the better default.

### What failed

Each row changes the last but one of `drain-one` above.

| | median, ms | p99 | CPU | the loop |
| --- | --- | --- | --- | --- |
| a beat of 1 ms | 4.2 | 7.9 | 155 | 94 |
| a pass every 0.25 ms at most | 5.6 | 10.8 | 128 | 76 |
| a pass every 0.5 ms at most | 6.6 | 12.2 | 119 | 70 |
| a cut that waits for no turns | 5.5 | 10.5 | 129 | 78 |
| clients read 1.2 ms before the cut; 0.5 ms | 5.0; 5.6 | 9.7; 10.5 | 130 | 79; 80 |
| a wait of 0.6 ms for the shared sync | 5.2 | 10.3 | 129 | 79 |

The shorter beat leaves the loop nothing for a drain. With four nodes on a quicker machine it gave 2.8 ms against 4.8, and took the loop from 62 to 70. So it is what reaches the goal
of 2.5 ms, once a message costs the loop about half as much. In `shooter`, neither fewer passes nor reading clients every 0.125 to 0.5 ms changed the median, and the latter cost up to
12% more. These switches were a line or two each, and no patch of them was kept.

**Huge pages were a wrong guess, again** ([stalls](stalls.md#fresh-memory)). They take a miss in 128 MB from 270 to 160 ns, and most of the profile is first touches. To keep their faults away
from players, a thread had the kernel collapse the full stretches of the heap ([the patch](attempts/huge-pages-in-the-background.patch)). That holds others up for about 1 ms at most, if a
huge page is touched and freed just before; otherwise for up to 6. But `drain-one` stayed at about 10.1 cores when the thread began in the middle of a run, with 380 MB moved soon
after. With `thp:always` its loops took 0.76 of a core, against 0.78.

### What is left

| a node of `drain-one`, before these changes | share | |
| --- | --- | --- |
| the protocol and the turns | 45% | |
| clients' sockets | 25% | One `send` for each delivery. On one machine, over half of that is the far end's. |
| peers' sockets | 12% | A beat needs 18 writes: two to each peer, and four for the log. |
| the disk | 9% | |
| the loop's sleeping and waking of others | 5% | |

A commit needs about fifteen wake-ups on each node, from a client's socket to its answer. At 500 commits a second that is a fifth of a core, or all that the goal of 200 µs allows a
light node. Only fewer threads would lower that. `Node::advance`, which looks at every part in each pass, is 5% of a light node, so it was left alone.

**Another wrong guess:** that `big-nodes` has commits of 100 ms because zeroing spare files doubles the disk's bytes. It was no quicker with its logs in memory.

## Copies of a burst

Two attacks failed their limit of 100 MB of growth on a loaded machine. They did so without the allocator's thread caches too. Sampling page faults with their stacks showed who took the memory.

| a node's growth, MB | 2,500 tells in each message | pushes whose keys never repeat |
| --- | --- | --- |
| as it was | 76 to 113 in 8 runs | 66 to 135 in 17 |
| a full wing posts its own events; a batch is cut without a copy; buffers are reserved for a whole frame | 72 to 90 in 8 | 46 to 109 in 21 |
| + each wing looks at the loop's backlog before it reads; large visits wait once a batch has 1 MB | 57 to 71 in 8 | 46 to 86 in 21 |

## The bytes between nodes

**The problem.** A message of 64 bytes in `drain-one` sends about 1 KB between nodes, and the goal is 0.7. A sample of one frame in a hundred, on an overloaded machine:

| | frames for a message | bytes for a message |
| --- | --- | --- |
| the log's two copies | 0.08 | 999 |
| the message, and its answer | 1.56 | 232 |
| letters, and their acknowledgements | 0.48 | 68 |
| broadcasts | 0.28 | 49 |
| all else | 0.33 | 17 |

A broadcast already crosses each link once. A turn logs 270 to 340 bytes, of which the game's patch and outputs are about three quarters. Shorter ids and headers in mail would
save some 25 bytes a message, so that wasn't built.

| option | bytes for a message: four nodes, all that their links sent, one run each |
| --- | --- |
| as it was | 1,213 |
| LZ4 of each batch, once for both replicas | 981 |

The lab's payloads are random, so only names and ids shrink.

*Superseded by [abbreviations](abbreviations.md), and the setting is gone.*

**Decision:** it is a setting, `protocol.compress_log`, and off. A batch has one player's input beside another's state, so its compressed size tells whether the two share a string,
even inside TLS. That needs a player who can also watch the links, but a default must not leak. Compressing whole links was not tried: it has the same fault, and would take over 100 KB
for each of a node's hundreds of links.
