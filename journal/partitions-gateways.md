# A gateway for each partition

**The problem.** A node had one gateway. A busy loop [lent it](cores.md) to a second thread, which took 0.82 cores at 200,000 messages a second, and stopped for every login, join, tick and
moved socket. So a drain brought the gateway's work back to the loop just when the loop had least time. Each frame also crossed two more queues, and three rules of order between threads were
tested on real clusters only.

Now each partition has its sockets and its own gateway, as a state machine in core. The log and the links are on the control loop, and [the hosts](partitioned-hosts.md) while the node is light.

## The choices

| question | chosen | the others, and why not |
| --- | --- | --- |
| How does news find its partition? | The loop has a table of sessions. A partition claims a session with its first mail, and gives it up once it has nothing of it. | The subject's lot in a session's id would change the ids that actors have stored. A lot in each receipt needs one in all mail too, since an actor also refuses sessions that it doesn't know. Neither was built. The table costs one look-up for each delivery, and changes no frame. |
| Who answers for a session that nobody has claimed? | The loop. | The first partition would answer later than the session's own sends its next join. The actor could then forget a join that may still be repeated. |
| What does a partition know of the cluster? | Its routes, bans, the dead, a copy of the clock and a few flags. The loop sends the changes. | A copy of the view would cost each of 1,000 nodes a walk over all members for each update. So probes and the pace of handovers moved to the loop. |
| Who ticks a partition? | The loop. | A timer of its own would wake the thread as often, and the clock and the pressure must be sent anyway. |
| How does a connection leave with its socket? | The loop sends `Export` just before `Freeze`. A partition takes a connection in when its own sockets say `Woken`. | Waiting for the export before the freeze adds two hops to the ten or so for which a batch's players wait. Holding every partition's lock during `Wake` would stall all players for each batch. |
| A login at a door that is leaving | It goes to its subject's partition, and the door learns its new id. | It used to stay in the first partition. With a gateway each, its session could then be in two. |
| The pools of credit | Shared counters, which a connection touches only when its draw changes. | A part for each partition would refuse large messages. |

A full read is no longer held back until the loop has seen it, since the gateway pauses a connection in the same pass. While the loop is stuck no socket is read, or a partition would welcome
clients to a node that its peers have given up.

## What failed

- **A line for the pool of output in each partition.** Each served its own, unless another had one who had waited half a second longer. The story in which a download's room must go to a player who
  has waited failed in its sixth seed: a slow client of another partition took the room, and keeps it for minutes. There is now one line, in which a partition passes over others' connections and leaves them their
  room. Wants for the pool of input kept the rule of half a second, since they are granted at ticks, and unused credit is taken back.
- **Having the loop wait for a partition that is far behind,** for 100 ms at most. A tester stopped a node's socket threads for 12 s while rooms pushed large answers to its clients. Players on other nodes
  then waited 3.5 s for that node's actors, in place of 3 ms, and its memory still grew by 10 MB a second. Now the loop drops news beyond two pools of output, notes the channels, and has those attach again later.
- **Reading the partitions' count of connections as the truth.** It is a pass old, so a drain could call a node safe while a partition let a client in. Each partition now says that it refuses clients, and the drain waits for all.

## What grows with the sockets

| work | grows as |
| --- | --- |
| A message, a login, a close | Not at all, or as the logarithm. A welcome used to look at every door and member, and now picks from a list that the loop makes. |
| A tick | The channels that wait, and a 32nd of the sessions. In a drain by handovers, all connections. |
| A shard's move | The channels to that shard. |
| A door's move | Its connections, and three walks over the node's. |
| The open handovers | They are a map now. A stranded node asks all clients at once, and a list would have made that quadratic. |

That table comes from reading the code. No run has compared nodes of different sizes.

## Figures

**The change has no timing on a quiet machine yet.** These are builds without full optimization, run side by side on six cores of a machine that compilers and tests kept full. One node had four partitions,
5,000 clients and 5,500 messages a second, which is the density of `drain-one`. The runs differ more from each other than the builds do, so they show neither a gain nor a loss.

| pair | before: µs a message; median | after |
| --- | --- | --- |
| 1 | 154; 67 ms | 145; 66 ms |
| 2 | 127; 242 ms | 145; 185 ms |

## What is left

- The doors' packets are steered by the first partition's thread, which also waits for the other partitions' locks.
- The loop still decodes and encodes all mail for the links.
- Each partition sends digests of its own, so an idle node with four sends four times as many.
