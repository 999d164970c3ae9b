# What a light node costs, and why the largest fleets still miss

## The problem

`rolling-50`, `fleet-200` and `fleet-1000` missed their goals, and an idle node took far more than 0.5% of a core. **They still do.** This entry has the causes as far as they are known, and three trials that were not kept.

## On 32 quiet cores

Each row is one run of fa785400 with [the changes below](#what-was-kept), with a folder as the store. The row marked * also had all three trials switched on.

| workload | result |
| --- | --- |
| `rolling-50`, cut to a warm-up of 10 s and 15 drains | It passed every check. The main number was 1.4 s, and the slowest drain took 14.8 s. Before any drain the median was 75 ms and the p99 463 ms, at 346 µs a message. 13% of the machine was idle. |
| `fleet-200`, with 100,000 sleeping players, a warm-up of 10 s and its events closer together | It passed every check. The main number was 19 s, and the slowest drain took 40.5 s. Before them the p99 was 3.2 s, at 401 µs a message, and 5% was idle. The generators lagged by 58 ms, so these times are no figures. This run had the first and third trial on. |
| `fleet-1000` | **Failed** before its traffic, after a start of 71 s. Nodes logged 2,336 times that the directory hadn't answered in time, and 450 times that their syncs were slow. |
| `fleet-1000`* | **Failed** likewise, after a start of 75 s. Nodes logged 2,839 times that etcd had no leader. |

**The 53 s of `rolling-50` did not come back.** That run was of 4043d134, whose lab [starved the workers](large-fleets.md#the-hot-rooms-again). What is left is much the same with drains as without: players whom no drain touched
waited 626 ms, and the longest stalls were commits, and loops without a core. So both dense workloads need a cheaper message first. Their profile is flat.

**`fleet-1000` probably fails by the one disk,** which etcd shares. That is inferred from 400 nodes on a machine with other work: they made 14,000 to 30,000 writes a second, and for four seconds nearly 800 MB a second.
We take the burst for their first spare files. An idle node's renewals fill 256 KB in eight seconds, and it then zeroes 8 MB, which makes 8 GB for a thousand. With their data in memory, a thousand [started in 10 to 23 s](large-fleets.md#on-32-quiet-cores).

## An idle node

90 nodes on 12 cores had one client between them, and the lab asked each for its status once a second. A node woke about 125 times a second, and took 0.9 to 1.1% of a core. While builds filled the other 20 cores,
it took 2.1 to 2.5% for as many wake-ups. So only runs in turn can be compared. The loop has 56% of that, the disk's writer 20%, the directory and the watchdog 12%, and the credentials 7%. The profile is flat.

## What was kept

- A light node has about 22 threads, where it had 29, since the object store's spare threads end sooner. A thousand nodes had come to the machine's limit of 32,768.
- The lab starts the threads for its report before the run.
- Certificates are parsed only when their files change. The credentials' thread took 0.06 to 0.07% of a core, against 0.09% in one run before.

## Trials

All ran on 12 cores of a busy machine, in turn, with one program that had a switch for each.

**1. [Upkeep in step](attempts/upkeep-in-step.patch).** Each arc of about 32 nodes of the ring ticks, pings and renews on the same multiples of the wall clock, so that one wake-up serves several messages.

| | without | with |
| --- | --- | --- |
| 90 idle nodes: % of a core for each | 0.90, 1.03 | 0.72, 0.82 |
| their wake-ups a second | 125, 123 | 98, 102 |
| 200 nodes with the load that each has in `fleet-1000`: % of a core | 1.78, 1.66, 1.92 | 1.60, 1.50, 1.94 |
| 50 of those leave: main number, ms | 267 | 387 |
| 25 of 100 leave, as in `quarter-200`: main number, ms | 120, 50, 93 | 192, 91, 95 |

It was not kept. The drains were worse in all four pairs, perhaps because their ticks then want the same cores at once, and the idle node still missed its goal. One story also failed, [as below](#a-second-coordinator).

**2. Renewals that wait 1.5 ms for each other,** on top of the first trial, so that three share a sync. The writer woke 27 times a second in place of 33, and the node took 0.76 and 0.80% against 0.72 and 0.82.

**3. More patience with a relay while the node's own work waits.** A start of 260 nodes on six cores cost 387,000 watch events, against 333,000 and 307,000 without it. A start of 200 on twelve cores cost
59,000 to 88,000 with the first and third trial, and 71,000 to 168,000 without, the most in a disturbed run. That shows no gain.

**Not built: renewals that skip the disk.** They are all of an idle node's syncs. But a recovery reads a segment up to the next one's first batch, so it would have to allow for empty batches that no disk has.
An idle node would also no longer notice that its disk is slow.

## A second coordinator

`the_shards_of_a_lost_zone_are_spread_over_all_other_nodes` failed for 3 of its first 240 seeds, such as 110, and for 7 with the first trial. We traced one of the 7. Three of five recoveries ended half a second before the others.
The dead were then no longer *many*, so `recovery/spread.rs` named other coordinators for the last two. Those began again, cut the shards small and raced the first. One node ended with 0.14 of the actors, where the mean is 0.1.
Seeds 110, 143 and 197 all had such late coordinators.

**The fix.** While many are dead, their records stay until none of them owns a shard. So coordinators and targets stay the same, and the story passes for its first 600 seeds.
A stuck recovery must not keep the others' logs for good, so a record waits for at most `failure_timeout` after its lease. That also bounds the cost: replicas are freed that much later.
A recovery that is slower still can get a second coordinator, as can one that began before the dead were many.

| turned down | why |
| --- | --- |
| Each view remembers who died together. | A node that has just started would remember others, and two nodes could each leave a recovery to the other. |
| Watchers take turns for single deaths too. | The targets would still change with each removal, and it changes the commonest recovery. |
| The records wait for up to 10 s. | `disks_that_go_back_together_by_one_checkpoint_stop_their_actors` failed. A stuck recovery got its next coordinator just as the operator had agreed to a salvage with the first. |
