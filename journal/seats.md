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

## Not built

Behind a front, the hash picks the door. A port for each door would need the forwarder to know, without state, which port a reply belongs to. So each door would have to listen on two ports, and move the sockets of both.
A load balancer that ends TLS could route by a part of the URL, but each has its own way.
