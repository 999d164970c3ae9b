# A drain of a full fleet

## The problem

In `fleet-200`, players waited 19 to 38 s and the drain took 46 to 55 s, while 6 to 8% of the cores idled. The goals are 0.3 s and 15 s. **Neither is met.**

The runs below had 32 cores, 100,000 sleeping players, a warm-up of 10 s and only the drain. They ended before the last checks. Each row is one run, and the generators lagged by 26 to 53 ms, so read only large differences.

## Who waited

| at aee30540 | quiet median, p99, ms | main number, s | other players' p99, s | drain, s | idle |
| --- | --- | --- | --- | --- | --- |
| as it was | 200, 1,569 | 25.3 | 7 to 9 | 47 | 6% |
| loops weighed by their need | 173, 762 | 20.5 | 4 to 6 | 39 | 2% |
| and no short slices | 124, 368 | 8.8 | 3.5 | 31 | 1% |
| 73% of the messages | 94, 207 | 6.1 | 2.1 | 38 | 9% |
| the same with both changes | 86, 182 | 5.0 | 1.4 | 32 | 11% |

**The half minute belonged to the players of the two hot rooms,** who are a sixth of the probes. All other players waited a third as long, whether a drain touched them or not.

## What was changed

- **A hot room keeps up behind a late loop.** A room with a backlog ran for half a millisecond for each waiting sender, and then went back to the loop. That is 50 ms of the wall clock for 100 players, and a trip
  through a late loop took 100 to 300 ms. So the room's rate fell as its loop got later, while its worker idled. While no other actor needs the worker, a room may now run for three trips.
- **No short slices where the loop goes in steps.** The table has their gain. We take the cause to be that a thread with a slice of 0.1 ms loses its core, and its cache, several times in a pass.
- **Larger shards.** Each move makes every gateway send a digest, and every node update its view. A large cluster now cuts a cool shard into parts of up to 2,000 actors.
- **One roll call a second for drained nodes.** At each node's end, every other node looked at all of its sessions. With 200 light nodes that was 0.9% of the machine. Its own gain in a wait was not measured.
- **The lab weighs a loop by the time that it ran, divided by the time that it slept.** A draining loop needs more than its fair share. Weighed by its use, it used little and stayed starved. This gain is the lab's.
- **The lab takes a little less.** The generators' cores fell from 4.4 to 4.3, which is within the noise. Over half of their time is the kernel's, and a third is the delivery of their packets at the nodes.

These runs had those changes, and the cheaper turns and heartbeats of the same day. Mildly hot shards were still cut small in them.

| variant | quiet median, p99, ms | main number, s | drain, s | writes to etcd |
| --- | --- | --- | --- | --- |
| **as kept** | 97, 234 | **4.1** | 27 | 1,495 |
| with small shards | 114, 302 | 6.6 | 29 | 1,822 |
| with [slow commits as pressure](attempts/slow-commits-as-pressure.patch) | 105, 337 | 3.9 | 31 | 1,480 |
| that, with the lab's old weights | 102, 318 | 5.9 | 33 | 1,530 |
| that, with the new weights, but etcd at niceness −19 and the generators at −10 | 136, 3,256 | 21.4 | 40 | 1,702 |

In the first four rows the hot rooms' players waited no longer than others. In the last, a hot room was behind before the drain.

## What failed, and wrong guesses

- **Weights above those of the kernel's threads starved etcd.** With half of the loops less nice than 0, its reads took 5 s, and 257 moves were called off. A usual loop now has niceness 4.
- **Slow commits as pressure.** A commit counts only up to 50 ms, which here is never twice the usual. Counting it made the drain slower and no calmer.
- **That the idle cores came from the weights.** 8% stay idle with the old weights and the new, while loops wait for a core 60% of the time. We did not find why the kernel leaves them so.
- **That etcd, views or polls were the drain's main cost.** A profile has no large item. A node's drain costs about 0.8 CPU seconds among 28 nodes, and twice that among 200.

## What is left

The nodes take 20.6 cores before the drain and 23 to 25 in it, and the generators 4. With 28 nodes on seven cores that were 65% busy, the main number was 387 ms, against 250 before the drain, and a quarter left in 7 s.
So the goals need a quiet fleet of about 15 cores. A node whose round trips exceed its lease of 1.2 s runs no turn at all, which is a further cliff beyond today's waits.

## Starts and faults

255 nodes with doors settled on seven busy cores in 66 s. That is as dense as 400 on eleven. They moved 601 doors once more after placing them.

`failover`, `zone-lost`, `directory-outage`, `sick-node`, `starved`, `starved-balancer` and `overload-300` each passed once on those cores, with no reconnect and no false death. The old code did not run beside them, and the cores were too few for their times to count.

28 nodes with the load of `fleet-200` were squeezed to 80% of their mean CPU time for 30 s, while seven drained. No client reconnected, and no node was declared dead.
The worst wait was 30 s, probably at the hot room, whose node got the same quota as the others. Delays were normal 12 s after the squeeze, which **misses** 10 s. `fleet-60` itself was not run.

Other draws made a story of a recovery fail. Once every node had refused a shard, even as merely busy, only those of the dead node's build were asked again. Now all are.

## Two faults that the simulator's stories showed afterwards

- **A recovery waited again and again for one refuser.** Each shard that opened elsewhere ended the streak of refusals, so a node without the directory cost a second for every eight shards. The coordinator now remembers such a node.
  Passing it over in every case was wrong: a recovery then crowded the other nodes, where it should wait for a slow disk.
- **A rollback piled up to half of all actors on one node of five,** since its limit of twice the due rose while another node was drained. Counting the moves under way changed nothing. Counting the drained nodes lowered the worst of 60 seeds from 46% to 41%.
