# A drain's worst waits, and its reconnects

**The problem.** `big-nodes` failed with 252 reconnects, and nobody had traced the 34 ms of `drain-one`. We laid each 100 ms's worst delay beside
the nodes' stalls and the steps of their moves. Runs had 32 quiet cores and were cut short, and each figure is one run.

## Why clients reconnected

The node was switched off at its deadline with sockets still on it. Our first guess was that batches were too slow, and that was only half of it.

| cause | how we knew | change |
| --- | --- | --- |
| A target filled up. Four doors of 3,000 go to three nodes of 12,000, and 20,000 open files allow under 18,000 connections. Each door had checked the room alone. | The source's log, in a run on a busy machine: the same batch was refused for 5 s. | A draining node whose sockets find no taker asks its clients to hand over. |
| A batch takes five trips through event loops, or 0.1 to 1 s under overload, and one door moved at a time. | In `overload-300` four doors took 2 to 4 s each, and ended the drain. | Further doors begin while one can't keep the deadline's pace with small batches. Batches grow to 512, not 256. |
| A source copied 64 KB in a pass, however long its passes were. | Its first shards took 6 to 10 s. | It copies what the deadline needs for the time since its last piece. |

With all three, `big-nodes` passed twice, with drains of 10.7 and 10.8 s. We didn't time them apart. Its main numbers were 13.7 and 9.5 s: three nodes
can't carry that load, so a backlog grows from the drain on.

Counting both doors against the target's room would only have refused the second door, which fits nowhere. A door can't be split, but its clients can.

## Where a healthy drain's worst waits are

| run | worst waits inside the drain, ms | after it, ms | stalls at the later ones |
| --- | --- | --- | --- |
| `drain-one` | 27, 23 | 84, 48, 30 | Syncs of 18 to 29 ms, on up to seven nodes at once |
| `shooter` | 33 | 59, 36 | Syncs of 27 and 36 ms |
| `drain-one`, with the next two changes | 30, 28 | 66, 54 | A pass of up to 14 ms on five nodes, at the switch-off. We didn't find the cause of the 54. |

So most main numbers are set in the ten seconds after the drain. Inside it, a shard takes 0.7 ms from its fence to its claim, and etcd then takes 3.5 to 4.3 ms.
A batch of sockets is frozen for 2 to 3 ms. Before the drain, the main number's counterpart was 18 ms.

- **All shards left in the first second of four,** while the sockets took the rest. Now shards and their bytes are spread over 70% of the clients' time.
- **Every channel attached the moment that a shard opened.** That is some 600 attaches and a visit to every actor, ahead of the few players who had waited.
  Now the channels that wait for nothing attach over half a second. That is done only after a plain handoff, and only for channels whose holder the log knows.
- **At the switch-off, every node looked at all of its sessions in one pass,** for those that the gone node had held. It now does that a little in each pass.
  We found this by reading, as the one walk over all actors that a node's end sets off.

## Not built

- **Claiming while the target still applies the last patches.** That could gain only part of the 0.7 ms, and needs another way to give a claim up.
- **Pacing a large image into the target's log.** The part that the store has isn't logged at all.
- **A thread for jemalloc's purges.** Profiles of a busy machine showed `madvise` for 4 ms on a thread for clients, and for 12 ms on a loop. That is worth a trial.
