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

- **All shards left in the first second of four,** while the sockets took the rest. We tried spreading shards and their bytes over 70% of the clients' time.
- **Every channel attached the moment that a shard opened.** That is some 600 attaches and a visit to every actor, ahead of the few players who had waited.
  Now the channels that wait for nothing attach over half a second. That is done only after a plain handoff, and only for channels whose holder the log knows.
- **At the switch-off, every node looked at all of its sessions in one pass,** for those that the gone node had held. It now does that a little in each pass.
  We found this by reading, as the one walk over all actors that a node's end sets off.

## What the first two gained: nothing

One run of `drain-one` for each row, with three drains of the hot room's node, and all disks in memory.

| idle attaches | shards | main number, ms | worst wait inside each drain, ms |
| --- | --- | --- | --- |
| at once | in 1 s | 23 | 27, 25, 30 |
| spread | in 1 s | 22 | 26, 23, 33 |
| at once | spread | 41 | 32, 28, 20 |
| spread | spread | 31 | 19, 32, 30 |

So our guess that these bursts set the worst waits was wrong. Spreading the shards is now only [a patch](attempts/spread-shards.patch). The spread attaches stay
for rooms with thousands of listeners, whose attaches all go to one actor, but no run has shown a gain there yet.

The stalled syncs aren't the machine's own: eight bare writers that synced 1,000 times a second each never waited over 3 ms in 20 s. So something in a run
causes them. The S3 server on the same disk, and the making and deleting of the log's files, are the suspects.

An overloaded drain's moves also waited over 5 s for their targets to catch up, though it plans for 6 s in all. They now wait for an eighth of that plan. Neither this
nor the slower walk at a switch-off has been timed.

## Not built

- **Claiming while the target still applies the last patches.** That could gain only part of the 0.7 ms, and needs another way to give a claim up.
- **Pacing a large image into the target's log.** The part that the store has isn't logged at all.
- **A thread for jemalloc's purges.** Profiles of a busy machine showed `madvise` for 4 ms on a thread for clients, and for 12 ms on a loop. That is worth a trial.
