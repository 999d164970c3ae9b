# What a large fleet costs each node, and the lab

## The problem

At 4043d134, on 32 quiet cores, `rolling-50` had a main number of 52 s, where b810d9e1 had 1.2 s. `fleet-200` had no report after 480 s, and `fleet-1000` had never ended.

## The hot rooms, again

14 nodes on five cores showed the collapse of `rolling-50`: only the players of the room with 5,000 messages a second waited, and its node recorded that turns waited for a worker.
A worker is five to seven steps nicer than its node's loop, and the lab made busy loops up to nine steps less nice. So a worker had a twentieth of the weight of any of them.
No machine of its own does that to a node.

The lab now gives workers and the disk's threads the greatest weight that it gives a loop, once, when it first sees them. An [earlier try](two-hundred-nodes.md#the-hot-rooms-starve-on-the-labs-machine) weighed
them by their last second, which is too late for a room that moves. In that small run the main number fell from 2,687 to 277 ms, one run each on a busy machine. This changes the lab and not the runtime.

The S3 server, the backend and the operator had no priority at all. Behind 1,000 starting nodes the server answered so late that new nodes gave up, which they do after 5 s.

## Work that grew with the number of nodes

`decant-sim scale 1000 --doors 0` runs all nodes' protocol on one thread, so `perf` shows this without a large machine.

| part, in CPU seconds on a busy machine | before | with the first five rows below |
| --- | --- | --- |
| the founding | 70 | 38 |
| five idle seconds | 16.0 | 4.7 |

The changes were measured together. A share is of the profile before them.

| what each node did | now |
| --- | --- |
| It summed all members up at each change, and counted them in each tick. Such walks over a tree of large records were over a quarter of the profile. | Totals follow each change, and members are rows of 32 bytes in one array. |
| It sent a list of all living nodes for each pong whose sum differed, which is every pong while members change. | It does so once its view has stood still for 300 ms, and only to a neighbour that is ahead. |
| It listed all nodes' proofs of the store every 30 s, at the same moment as all others, and asked the witnesses again in each tick. | Only the five witnesses list. The others delete the keys that they know of. |
| As a coordinator it asked 32 random nodes for their loads each second, and so opened 32 links. | It asks those that a drain would. |
| It replaced a draining replica by any node that it had a link to, and a moment later by the right one. | It waits for that link, unless the replica is dead or slow. |
| It read a member's whole record again when only the standing had changed, and copied a tree of all members for its actors. | It keeps the record, and the actors share an array. |
| It replaced a file once a second while the directory changed, with two syncs. | It writes one sector over the old one. |
| It made a P-384 key for each dial, which no peer used. That is the library's default. | X25519 comes first, whose key is part of the post-quantum one. |

**Not built: fewer pings and renewals.** An idle node sends 13 pings and 13 pongs a second, and syncs 7.5 empty batches. In a profile of 99 nodes, those and the wake-ups for them are most of its time.
Fewer would make a failover slower.

## On 32 quiet cores

Each row is one run, with a folder as the store unless it says otherwise. **Neither `fleet-200` nor `fleet-1000` meets its goals.**

| workload | commit | result |
| --- | --- | --- |
| `fleet-200`, with 100,000 sleeping players, a warm-up of 6 s and its events closer together | cf78d128 | It passed every check. The main number was 13.8 s, the slowest drain took 34 s, and etcd's reader had a p99 of 16 ms when quiet and 91 ms in the drains. The machine was 88% busy before them. The generators lagged by 43 ms, so these times are no figures. |
| `fleet-1000`, on disk | e381b4aa | **Cut off** after 350 s, before its traffic. |
| `fleet-1000`, with the S3 server | before that had a priority | **Cut short** in its start, since a node gave the store up. |
| `fleet-1000`, in memory | cf78d128 | **Failed**, and cut off. It started in 9.7 s, and `decant status` took 0.46 and 0.24 s. The median node used 1.9% of a core. 74 dead nodes were never recovered. |
| the same | just after 5ab8719c | **Failed**, and cut off. It started in 23 s, the status took 0.81 and 0.37 s, and the median node used 2.1%. 55 dead nodes were never recovered. |
| `quarter-200`, on a noisy host | just after 8daf2545 | The main number was 63 ms, and the drains took 3.3 s. etcd sent 125,500 watch events, which **misses** 100,000, and its reader had 36 ms in the drains. The start took 8.9 s, where 1bf12256 had 2.1. |
| `cold-start-400`, at its full load on that host | the same | It passed, and started in 22.5 s with 1.45 million watch events, where 1bf12256 had 5.8 s and 313,000. We did not find out why these starts were slower. |

**The long last stages of `fleet-1000` do hide unanswered messages.** The last run shows why. The quiet fleet takes 80 to 86% of the machine, and the quarter's drains take the rest. They missed their 15 s, so the lab killed
those nodes and destroyed their disks, in all three zones. Each of the 55 said that too few replicas of its log answer, and so its actors stayed stopped, as they must. That run also had 32,647 threads,
where the machine allows 32,768. A node has about 21, and we take the folder store's threads for the rest.

So a quiet node must cost about half as much before this workload can pass on one such machine.

**What didn't help `fleet-200` enough.** With its traffic on a tenth of its clients, a message cost 343 µs. Without address randomization that was 327, with four steps in a beat 314, and with pinned nodes 328.
Those are single runs of 4 s, and none was kept. The profile is flat, and mostly waits for memory.

## What the simulator showed

A zone that falls silent while a quarter of the fleet drains can take two timeouts to be given up. A watcher stops watching when its drain closes its log, and the next one counts the silence anew.
To keep the old watch would help only until that node is switched off, so it was left. A zone whose machines refuse dials is not affected.
