# A node on many cores

*The gateway is no longer lent: [each partition has its own](partitions-gateways.md).*

**The problem.** `one-node` had a p99 of 33 ms at 64,000 messages a second, with its event loop at 81% of a core. `big-nodes` saturated its loops and failed.
The plan was a machine with a share-nothing loop for each core.

Every figure is **one short run**. *Quiet* ones had 32 virtual cores to themselves. *Busy* ones shared those with compilers, so only their CPU times say much.

## What the first profile changed

At 62,000 a second a message cost 77 µs: 30 on workers, 18 on the sockets' helpers, 16 on the loop and 11 on the clients' thread. 200,000 a second on eight cores
allows 40 µs in all, and 5 on any one thread. That had three consequences.

- **Loops alone would have needed 15 cores.** The cost had to fall too.
- **Three quarters of the loop were misses of the cache.** With 640 clients in place of 16,000, at the same rate, it took 4 µs (busy).
- **The clients' thread was a limit as well, and a brittle one.** It waited for its helpers at each step. On a busy machine the median was 2.4 s while that thread was half idle.

## The options

| option | |
| --- | --- |
| A gateway and a host for each core | **Not built.** The pools of credit, the limits of a subject and the windows of a drain are the node's, and handoffs, checkpoints and backups each see one host and one log. All would need a protocol between loops. So there is no measured comparison with it. |
| Helpers for each step ([the patch](attempts/helpers-for-players.patch)) | Replaced. Its threads were switched in 50,000 times a second at 64,000 messages, and one thread still touched every message. Handshakes still use it. |
| A thread for each wing, always | Not built. `drain-one` has two messages for each wing and commit, which wouldn't pay for two wake-ups. |
| Wings that any thread may serve | Built. |
| Fetching the memory of 32 events together | Built. |
| One gateway, lent to a second thread | Built. It keeps every limit exact, and the simulator runs it in a third of its seeds. |

## Each step

Other changes to the host and the links landed between these runs, so each row has some of their gain too.

| `one-node` | a second | median, p99 | CPU a message | cores of the loop |
| --- | --- | --- | --- | --- |
| before (quiet) | 64,000 | 11, 33 ms | 80 µs | 0.81 |
| | 96,000 | 37, 64 ms | 64 µs | |
| with prefetching (quiet) | 64,000 | 7.5, 20 ms | 78 µs | 0.89 |
| | 128,000 | 62, 110 ms | 51 µs | 0.97 |
| and wings (a calm minute of a busy machine) | 128,000 | 13, 29 ms | 60 µs | 1.00 |
| (quiet) | 200,000 | a p99 of 1.5 s | | 0.93 |
| and the assistant (quiet) | 200,000 | 21, 39 ms | 60 µs | 0.99, and 0.82 for the assistant |
| (quiet, a later build) | 200,000 | 19, 34 ms | 59 µs | 0.98, and 0.82 |
| | 160,000 | 13, 30 ms | | |

In these runs the loop ran cheap turns with any time that it had, so it was always near a whole core. A busy loop now leaves those to the workers, which wasn't timed by itself.
200,000 a second take 12 cores and not 8: 5.6 for sockets and 4.6 for turns.

`big-nodes` had failed with 154 reconnects when it had only the prefetching. With all three it passed three times, with drains of 10.7, 10.8 and 12.2 s. But its main numbers were 13.7, 9.5 and 19 s,
and its median was 113 to 154 ms before the drain. The one loop that was sampled, in the drain, took only two thirds of a core. The guesses were the disk that all nodes share, and the
links' budgets for a pass. Six runs without a drain, on a host that was short of cores, speak against both. The median was 516 ms with all files in memory, and 138 and 168 ms with sixteen times the budgets.
In each, a node's loop ran for about 60% of the time and waited for a core for 25 to 30%, and its workers waited longer than they ran, while a quarter of the machine was idle. At half the load the median was still 31 ms.
So threads wait behind each other on some cores. [Later runs](#why-threads-waited-while-cores-idled) say why.

## Wrong guesses

- **That a thread which is half busy needs company.** Real-time input makes 5,000 short passes a second, which only merge as they get more. A second thread took `shooter` from 208 to 233 µs a message,
  and its median from 1.9 to 2.4 ms (quiet). Now the first 100 µs of a pass don't count, and it is back at 207 µs and 1.9 ms.
- **That a pass's length shows its work.** On a machine short of cores, a node whose sockets took 0.08 cores spread them over four threads or more. Now the threads' CPU time must be high too.
- **That events must shrink.** By their fields' sizes, boxing letters would take one only from 304 to about 240 bytes, so that wasn't tried. But the queues of actions and of local mail walked round rings that one burst had made
  large. They now begin again when they are empty. Its gain wasn't measured apart from the prefetching.

## What is left

The host, the log and the links share the loop. The assistant stops for each login, join, close and tick, so a node with very many of those gains little from it.
The simulator has no wings: their order with the doors is tested on real clusters only, with `protocol.least_socket_threads`.

## Why threads waited while cores idled

These are single runs of `big-nodes` at 06a217cc, cut to 6 s without a drain. Times come from each thread's `schedstat`, summed over the nodes, in cores.

| run | loops ran; waited | workers | sockets | median; p99 |
| --- | --- | --- | --- | --- |
| as it is, with 2.7 cores stolen by the host | 1.9; 1.5 | 1.8; 6.5 | 4.0; 8.2 | 1.1 s; 5.0 s |
| five cores for each node and eleven for the generators, with 2.2 stolen | 2.5; 1.0 | 4.9; 13.3 | 5.6; 9.9 | 173 ms; 1.2 s, and the generators lagged by 149 ms |
| the same, with a core for each loop, and 1.2 stolen | 2.4; 1.0 | 5.7; 8.7 | 5.6; 7.0 | 2.3 s; 6.2 s, and the generators lagged by 3.8 s |
| quiet, with huge pages | 2.3; 1.3 | 5.4; 10.0 | 5.8; 8.4 | 110; 371 ms |
| and four wings in place of eight, and workers at the loop's priority | 2.4; 1.2 | 5.7; 7.5 | 5.6; 4.8 | 96; 296 ms |
| three nodes with six cores of their own, 42,000 messages a second each, four wings and huge pages | 2.3; 0.3 | 4.8; 3.7 | 4.0; 1.6 | 7.6; 16.5 ms |

- **The workload doesn't fit on 32 cores.** In the quiet runs the nodes ran on 15 and the generators on 8.5, and hardly a core idled for a fifth of its time. The generators have the higher priority.
  What they leave of a core comes in naps of 0.4 ms, which we take to be too short for the scheduler to fetch a thread for. The last row has room, and five sixths of a node's load.
- **This machine's kernel stacks threads.** Eight threads of a test program were woken together every 2 ms, and each worked for 0.5 ms. On 32 otherwise idle cores they waited for 30% of the time that they ran, and pinned for none.
  Asking for short slices made it 59%. The kernel has a setting `sched_vcpu_pack`, which is the likely cause. We left it as it is.
- **Six cores had eight threads for sockets.** A node now has no more wings than cores. That wasn't timed apart from the workers' priority.

The last run also drained one of its three nodes, and failed. That was our mistake, since three must remain.

**Workers keep their lower priority.** The audit saw a busy room fall 15 s behind, and suspected 39469ce2, since which a busy loop runs no turns. That was a wrong guess: the loop never ran an
actor that is behind. Such a room falls seconds behind whenever its worker gets less of a core than it needs ([figures](interims.md)). Against another thread of the same control group, a slow worker gets a sixth.
Equal priority would give it half, but would take that from the loop of a node whose turns fill its cores. On quiet cores it gained nothing that we could see.

**Huge pages** (`MALLOC_CONF=thp:always,metadata_thp:always`) took `one-node` at 200,000 a second from a median of 17 ms and a p99 of 49 to 13 and 39 ms, and from 68.5 to 66 µs a message (quiet).
Side by side on a busy machine, at 24,000 a second, it was 83 against 71 µs. They stay off: a node of one short `busy-rooms` took 473 MB with them and under 200 without, and [their first touch is slow](stalls.md#fresh-memory).
Of the 14 cores of that `one-node`, the workers took 5.8, and spent two fifths of it comparing the rooms' `BTreeMap`s with their shadows.
