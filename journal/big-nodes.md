# What large nodes and large rooms wait for

**The problem.** `big-nodes` had a main number of 11 s, with a median of 0.1 s before its drain. `audience` had 94 ms, and a delivery of a broadcast cost 25 µs.
The goals are 25 ms, 30 ms and 14 µs. One cause was in the doors, and is mended. The rest is the machine's CPU time.

## Before the drain

We guessed that the loops waited behind the generators, and that cores of their own would end that. One run of `big-nodes` on 32 quiet cores changed its threads' placement
every 4 s. Times are from `schedstat`, in cores, summed over the nodes.

| placement | median; p99, ms | loops ran; waited | workers | sockets | generators ran |
| --- | --- | --- | --- | --- | --- |
| as it is, first and last | 99; 255 and 104; 237 | 2.7; 1.1 | 5.4; 11.5 | 5.6; 4.7 | 9.0 |
| generators on ten cores of their own | 80; 185 | 2.8; 0.9 | 6.2; 10.7 | 5.8; 4.1 | 8.7 |
| and a core for each loop | 61; 181 | 3.2; 0.0 | 6.1; 15.2 | 5.8; 6.2 | 8.8 |
| and each generator and thread for sockets pinned | 49; 132 | 3.3; 0.0 | 6.4; 16.6 | 6.3; 3.1 | 7.9 |
| no placement, and generators at the nodes' priority | 99; 242 | 2.8; 0.9 | 6.0; 11.7 | 5.8; 4.4 | 8.6 |

So the guess was mostly wrong, and the lab places nothing. With the gateways' assistants these threads take 24 to 25 cores, and only 5 to 7 idle. A shorter delay costs more: fewer of a room's
messages share a visit, so its `BTreeMap` is compared more often. A message and its generator take about 125 µs, and 25 ms would need perhaps a third less.

## In the drain

All packets of a leaving door pass through the first of the clients' threads. A door of `big-nodes` has 3,000 clients, who send some 24,000 packets a second. Two rules overloaded that thread.

- **A further door began as soon as batches of 24 were too slow for the deadline.** On a busy node that is at once. So all four doors were diverted for the whole drain, which made batches slower still.
  Now batches grow to their limit of 512 first. That is the same work for each socket, and a door is diverted for a quarter of the time.
  A small door can't use large batches: in `overload-300` each door of 500 took 4 to 6 of them, one after another. So the limit is also a quarter of the door. That was added after the runs below.
- **A pass steered 256 packets of a door, however long it took.** Now the taps get as long as the rest of the pass, up to 20 ms.

These runs had two nodes without replicas, 14,000 clients and 42,000 messages a second, in a development build on twelve cores of a busy machine. The first four rows took turns.

| | main number, ms | a socket's longest freeze, ms | drain, s |
| --- | --- | --- | --- |
| as it was | 247, 268, 322 | 82, 102, 129 | 4.9, 5.5, 5.7 |
| 4,096 packets in a pass | 207 | 98 | 4.8 |
| batches grow first | 134, 214, 185 | 52, 89, 65 | 5.5, 5.4, 5.7 |
| both | 125, 69, 101 | 53, 30, 47 | 4.9, 4.9, 5.1 |
| both, with the bound in time that was kept | 121, 131, 82 | | 5.5, 5.5, 5.1 |

**What is left:** that thread also waits for another wing's whole pass whenever a batch touches it, and steers nothing meanwhile. A thread of its own for steering was not built.

## Broadcasts

In `broadcasts` a delivery cost 21 µs on quiet cores. The sockets' threads take 15 of them, of which 84% are the kernel's, and that alone is over the goal. On one machine a send also does its receiver's work.

`audience` has a median of 17 ms with half of the machine idle. There a delivery costs its node's sockets about 30 µs, and its generator as much again, probably because the 16,000 sockets of a broadcast
are no longer in any cache. So one broadcast is 0.5 s of CPU time, or 16 ms of the whole machine, and the stage makes 14 a second. The worst delays were 56 to 65 ms without any event, and 66 to 104 in the drain.

| what failed, in one run each | |
| --- | --- |
| Cores of their own for the generators of `audience`, with or without pinning | The median stayed at 17 to 20 ms, and the worst delay at 56 to 65. |
| A generator that keeps polling through a burst, so that no node pays for waking it | In a profile on a busy machine that was a fifth of the sockets' threads. On quiet cores a delivery cost 21.3 µs against 21.7. |
