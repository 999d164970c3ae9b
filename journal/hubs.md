# Hubs, large broadcasts, and a door without room

**The problem.** Four workloads showed costs that grew with the size of a room or a door. The figures below are single runs on 32 quiet cores, with
`--snapshots folder`. "Before" is 7d97cce5, except for `audience`, which ran in turn with the commit just before these changes. All five changes were in the
new build together, so a change's own gain is known only where one workload touches one change.

| workload | before | after | goal |
| --- | --- | --- | --- |
| `door-without-room`: the drain | 11.8 s | 2.5 s | 3 s |
| `big-nodes`: the drain | 13.1 to 15.1 s | 8.6 s | 6 s |
| Its time after the last connection had gone | 3 to 5 s | 0.4 s | |
| `revolving-door`: quiet median; main number | 241 to 349 ms; 1.4 to 2.0 s | 4.1 ms; 24 ms | 5 ms; 50 ms |
| `starved-hub`: answers a second | 86 | 615, and 983 at best | 900 |
| `audience`: main number; bystanders' p99 | 81 ms; 48 ms | 73 ms; 43 ms | 40 ms |

The main number of `big-nodes` was 7.1 s, within its old range of 3.5 to 15.5 s. `revolving-door` was not run for five minutes.

## A door that fits nowhere

A node that refused a door for lack of room was passed over for 10 s, as if it had failed. The door's clients handed over, and the empty door then waited for the
rest of those 10 s.

**A wrong guess.** The lab's report showed `big-nodes` waiting for its replicas, so we read how logs replace a replica. Nothing was slow there. A node keeps its own log
open while it has a door, and the report counts that log among the replicas. The nodes' logs of `door-without-room` showed the empty door leaving 10.0 s after its first refusal.

Now a door is offered only to a node whose report shows room for it, beside the doors that are already on their way there. If no door that is left fits anywhere, the handovers
begin at once. Reports miss the room that a target keeps for another node's door, so a refusal is still possible. A node that has refused is asked again once the door has halved.
We didn't make the target name its room in the refusal, since that needs a new message and the reports were enough.

## Joins and leaves

| cost | share of the workers' time before | change |
| --- | --- | --- |
| The shadow of a sorted map searched for each key after a new one. A set's shadow was cloned whole. | 43% | One pass over both. |
| Each join scanned all sessions for those of its subject. | 24% | A large room has an index by subject. |
| Each join and leave ended its group, and so paid for a comparison of the whole map. | 20% | Joins, leaves and news of presence share a group. |
| Each broadcast, roll call and look at what is retained walked over all who had left within two minutes. | not measured | The departed are kept in a second map. The stored form is the same. |

An earlier trial with only the first two had a median of 4.2 ms and a main number of 221 ms. So the last two account for most of the step from 221 to 24 ms.

The sessions don't show a group's turns until it is logged. So a group takes no further input of a session that has joined, left or changed its presence in it. It also takes no second
join of one subject, which could pass the limit on sessions, and no repeated join, which changes its session at once.

**What still grows with the room.** A standard map is compared whole once for each group. A sweep and a snapshot walk over the departed. A leave with an open deferred ask walks over all deferred asks.
News of presence searches the mailbox for its place. Each timer's turn pays for its own save.

## A hub on a starved node

An actor got one share of the workers, and one slice of at most 24 ms for each trip through the event loop. On a starved node such a trip is long, and every small actor runs all its mail in it.
Now an actor has one share for each sender that waits. If it is behind, it may run for as long as its last trip took, up to half a millisecond for each sender and 500 ms in all.
On a healthy node trips are short, so slices stay as they were.

Cheaper joins alone had given 152 answers a second in the earlier trial. We didn't count slices in CPU time, since a handler that blocks would then keep its worker, and a fence, waiting for the
whole 500 ms.

**A trace of the hub's visits then showed waits of 6 to 7 s between two.** A turn that had been throttled counted as slow, so hundreds of small actors had come into the slow lane, which takes four visits in a pass.
The hub waited a whole round of those. These runs had a quarter of the workload, on four cores of a busy machine, so the goal is 225.

| | the hub's answers a second, of 875 |
| --- | --- |
| before | 104, 132 |
| A node that lacks a core judges a turn by its CPU time, and the queue of dear actors pays less for a visit with many senders. | 316 |
| The same, and answers don't count towards an actor's outflow. That was a wrong guess: the hub was never held up for a link. | 64 |
| The first of those, and **an actor with 200 waiting senders has a queue of its own.** | 578, 526 |

The share for each sender had not helped among the dear actors. They run in the order of the time that each has ever used in the lane, and the hub had been there longest.
A hub that has just caught up has few senders, and can still wait for one round.

On 32 quiet cores, in one pair of runs of the whole workload, the hub went from 365 answers a second to **2,172**, and its players' worst delay from 14.8 to 2.4 s. The small rooms' clients aren't timed, so we don't know what they paid for that.

## A large broadcast

A pass over the sockets wrote to every listener before it read or answered anybody else, which took up to 37 ms. Now a push that many connections share waits in a queue of its own.
The partition's own thread writes that queue between its passes, and gives the partition's lock up between two writes if another thread wants it.

The gain is small, and from one pair of runs. The worst delays of listeners whose stage moved fell from about 90 to 71 ms. Those of other players fell from 51–66 to 48–56 ms. A broadcast's sends and
the generators' reads take [16 ms of all cores](big-nodes.md), so the other players probably wait for a core now, and not for a pass. We haven't traced that.
