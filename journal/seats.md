# Seats, and shards that follow doors

## The problem

Actors are placed by a hash, and sockets by their door. So nearly every message crossed a link, and a drain of a quarter of the nodes touched 58% of the players:
each has a socket, an actor of its own and a match, on three nodes. A prototype in which the lab told each client its door saved 19% of the CPU time.
But a drain undid that, since it placed doors and shards apart. After a quarter of the nodes had left, 35% of the messages crossed a link again.

## Getting a client to its actor

The actor says in `Attached` that it has a seat for the session. Only the actor knows its audience, and the gateway needn't know the game. The gateway reports a client whose seats are all elsewhere.
The control loop then asks it to hand over, with the list and the pace that drains and invitations use. No library changed.

- **The right node is enough.** A client that has reached its actor's node through another of that node's doors stays. That is three in four of 1/N of the clients, and a drain may part those.
  To ask them too, the gateway would have to know each socket's door.
- **A rest, and no count of bounces.** A connection that isn't its session's first waits 10 s before it is asked. That bounds the handshakes whatever the cause: a hostile player, a restless actor, or URLs that all lead to one node.
  At first the rest belonged to the seat, so a player who left one match before it joined the next never rested.
- **Each client counts as many as there are nodes,** against the target's last report. At first it counted as one. A story then sent 15 clients to a node that had room for 14, since every sender saw the same room.

## Keeping them together

| design | why not, or why |
| --- | --- |
| Hand over again after each drain | Plain clients never follow, and a drain causes a handshake for most of its players. It remains the fallback. |
| Each shard's record names its door | It would survive a change of the doors. But a new door for a shard would be a write with a new generation, and merges would have to respect it. |
| Doors follow shards | A move unit would be a whole cell, four times today's, and shares may be off by 1.1 units, or 27%. Drains that run together would lose the doors' common plan. |
| **Shards follow doors** | Cell k is the k-th of equal ranges of ids. Nothing is stored, the doors' plan already evens out and heals, and a cell still moves in small shards. |

The price is that a node's share is a whole number of doors, and that a new list of doors moves most actors. A recovery ignores cells. The balancer sends its shards home afterwards.

A draining node's shard waits for its door's record to name a target. It does so for 10 s at most, and for a third of the deadline, so a door without a taker holds up no actor for long.

## What it gains

These ran in turn on 32 cores of an AMD EPYC, with `--snapshots folder`, and passed all checks. One build played both sides. "With" sets `seats` on the rooms and `player_beside_joined` on their clients,
so it has [groups](groups.md) too. The machine's host was contended: its cores waited for 4 to 7 s in each second. So trust the counts, and not the waits. Costs include the drain.

| `fleet-60` on 11 cores, one run each | without | with | goal |
| --- | --- | --- | --- |
| messages that cross no link, after a quarter has drained | 2% | 95% | 90% |
| players whom the drain affects | 58% | 27% | 30% |
| CPU time for a message, µs | 425 | 312 | 319 |
| writes to links for a message | 2.17 | 0.78 | |
| bytes between zones for a message | 1,216 | 950 | 700 |
| main number, ms; slowest drain, s | 6,239; 25.9 | 511; 11.7 | |

| `third-of-the-fleet`, three runs each | without | with | goal |
| --- | --- | --- | --- |
| messages that cross no link, after the drain | 9 to 10% | 94% | |
| players whom the drain affects | 70 to 71% | 38% | |
| CPU time for a message, µs | 331, 330, 337 | 300, 305, 293 | |
| bytes between zones for a message | 1,217, 1,186, 1,175 | 978, 977, 967 | |
| what a player's actor adds to the median, ms | 12.5, 11.0, 10.9 | 1.1, 0.7, 0.1 | 0.3 |
| main number, ms | 363, 240, 167 | 184, 206, 199 | a third lower |
| dials after the warm-up | 705 | 4,528 to 4,585 | |

- **The main number of `third-of-the-fleet` misses its goal.** Its median is 17% lower, which is within the noise: on a quiet machine it is 30 to 60 ms without seats.
  The workload also takes the gain back, since it gives each node 1.7 times what it used in the warm-up. That was 1.6 cores with seats, and 1.7 to 1.8 without.
- **The bytes between zones miss theirs.** Most of what is left is the log on its way to two other zones, which no placement changes.
- **`fleet-60` gains so much because it no longer fills its cores.** Its nodes took 4.5 of the 11 before the drain, in place of 6.9.
- By arithmetic, 2,900 of the further dials are players who have changed matches. About 1,000 had reached their match's node by another door, so the drain parted them.

## Not built

Behind a front, the hash picks the door. A port for each door would need the forwarder to know, without state, which port a reply belongs to. So each door would have to listen on two ports, and move the sockets of both.
A load balancer that ends TLS could route by a part of the URL, but each has its own way.
