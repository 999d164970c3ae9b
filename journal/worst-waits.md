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

So our guess that these bursts set the worst waits was wrong. Spreading the shards was dropped. *It [came back](drain-waits.md) for nodes with a quota of CPU time.* The spread attaches stayed
for rooms with thousands of listeners, whose attaches all go to one actor. They [gain nothing there either](#two-changes-that-a-story-stopped).

The stalled syncs aren't the machine's own: eight bare writers that synced 1,000 times a second each never waited over 3 ms in 20 s. So something in a run
causes them. The S3 server on the same disk, and the making and deleting of the log's files, were the suspects. It was the server, but not by the disk.

An overloaded drain's moves also waited over 5 s for their targets to catch up, though it plans for 6 s in all. They now wait for an eighth of that plan. Neither this
nor the slower walk at a switch-off has been timed.

## What each worst wait waited behind

A build logged every step of a pass, write, commit and late send of a few milliseconds. `perf record -a` noted every wake-up and switch of threads, and sampled stacks.
A script then listed what overlapped each of the affected probes' worst delays ([the patch](attempts/trace-of-waits.patch)). Each row is one shortened run of `drain-one` on 32 cores, with that tracing.

| | main number, ms | the same before the drain | bursts of delays over 20 ms | longest wait for a core at the worst ones, ms |
| --- | --- | --- | --- | --- |
| as it was, on a host that took 0.3 cores away | 47 | 93 | 70 | 29 |
| the S3 server at the nodes' priority, a thread for purges, and short slices for nearly all threads | 33 | 16 | 9 | 6, and 10 for a bulk worker |
| the same with `--pin` | 485 | 75 | 54 | 28 |

Without tracing, whole runs gave 43.8 ms at 06a217cc and 23.5 at a0b3bcc4, one each. The latter has other changes too.

**The lab's S3 server was the largest cause, so most of that gain is the lab's and not Decant's.** Since 4a662d16 the server ran at niceness −19, which a thousand nodes need.
At nine of the ten worst waits, a thread of a node waited 8 to 29 ms for a core behind it, though half of the machine was idle. This kernel packs threads onto few cores.
The disk's thread waited so most often, which looked like slow syncs. The server now has that priority only where nodes outnumber cores. It still causes most waits for a core, now of 4 to 6 ms,
so `--apart` gives it cores of its own. That flag was not timed here. `--pin` doesn't serve: the hot room's node needs more than two cores, and new workers inherit the loop's.

**jemalloc's purges were a third of the long passes,** with 41 of 130 samples. They have a thread of their own now, and were not among the top stacks of the 31 samples that were left. On three busy nodes, the threads that players wait for
called `madvise` 2,223 times in a run without it, and 31 times with it. Its own gain in the main number was not measured.

Smaller changes were switched every 0.7 s within the second run, five times each, before its drain. That cycle is near the 4 s of the checkpoints, which may favour some rows.

| | median, p99, ms | the worst delay of each turn, ms | |
| --- | --- | --- | --- |
| the scheduler's usual slices | 5.3, 10.7 | 22, 20, 15, 18, 16 | |
| slices of 0.1 ms for all but slow and bulk workers | 5.4, 10.8 | 17, 17, 17, 17, 18 | Each row below changes this one. |
| the usual slice for the loop and the uploads | 5.1, 10.4 | 14, 15, 16, 13, 13 | Kept, on this one run. |
| quick workers as urgent as the loop | 5.2, 10.6 | 13, 14, 18, 16, 14 | Not kept: a starved node's loop must go first. |
| 0.1 ms of bulk work in a pass, and not 0.5 | 5.4, 10.7 | 16, 18, 19, 20, 17 | No gain. |
| a tick's part of the sweep at once | 5.2, 10.5 | 15, 18, 14, 13, 15 | Kept. All other rows [spread it](attempts/spread-sweep.patch), in vain. |

Wrong guesses: commits of the file system's journal, since this disk has none and the log's files are reused anyway. And that the guest gives a switched-off node's memory back to its host, which no trace showed.

### What is left

- **`drain-one` has a p99 of 11 ms without any drain.** A message by way of its player's actor needs two commits. So the goal of 10 ms needs a shorter beat, and so [a cheaper loop](links.md), before it needs a shorter fence. The longest fence took 7 ms.
- **One wait of 45 ms,** 4 s after the drain, overlapped nothing longer than 8 ms. We didn't find its cause.
- **`audience` had 98 ms, and 59 before its drain.** 83% of its long passes are `sendmsg`: a broadcast is 8,000 sends, and threads for sockets took up to 37 ms over theirs. Nothing here changed that.

### Two changes that a story stopped

Each seemed right, and each made a story of faults in the simulator fail, just at its limit. The stories stand, so neither change was made. We didn't find out whether they only shift the draws.

| change | its figures | the story |
| --- | --- | --- |
| [All channels attach at once again](attempts/attaches-at-once.patch) | Four moves each of the stage of `audience` had worst delays of 59, 50, 53 and 71 ms. Spread, they had 69, 69, 101 and 47. | In `a_directory_that_fails_under_a_claim…` a bystander waited 20 ms, in 1 seed of 40. Without the change, none did. |
| `commit_halvings = 1` | Three light nodes on a busy machine, in turn: 502, 552 and 573 µs a message, against 566, 608 and 624. The median rose by 0.04 to 0.18 ms. | In `the_shards_of_a_lost_zone_are_spread…` the shares were too uneven in 3 seeds of 60; in the one that we read, a node had 14% and not 10%. Without the change, none were. |

## Not built

- **Claiming while the target still applies the last patches.** That could gain only part of the 0.7 ms, and needs another way to give a claim up.
- **Pacing a large image into the target's log.** The part that the store has isn't logged at all.
- **Claiming before the fence.** It would take etcd's 4 ms out of a pause, but no fence was what the worst waits mainly waited for.
