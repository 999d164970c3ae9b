# Balancing

Shares of ids even out ordinary actors. A hot room is invisible to them, so at first nodes told their turns a second in their pongs, and
a busy one gave a hot actor to the idlest of the three that it watches. That had no test. The first ones, in the simulator's
`scenes/balancing.rs`, found it wanting:

| scene | at first | now |
| --- | --- | --- |
| 20 equally hot rooms on one node, 45 s | no move | 1 move |
| three nodes with two rooms each, and an idle one | 4 moves | 1 move, to the same end |
| four rooms on one node, 90 s | 2 moves | 3 moves, one room on each node |

- **The wait was for one actor** to stay worth moving for 30 s. But a node remembers only its eight hottest, and among equals those
  change at every look. Now the wait is for the node, and the actor is picked when it is over.
- **All busy nodes picked the same idle one**, whose load was up to 10 s old, and it then gave two rooms back. Random waits would only
  have made that rarer. Now the target decides, as the next part tells.
- After its first move a node waits those 15 s, not 30 again.

## CPU time, memory and connections

Counting turns missed a room of few but slow turns, and drains went by shares alone, so two rooms of half a core each could land on one node.
Now each sweep notes every actor's time on the workers and its size. A turn also counts 100 µs for the work outside the game's code, which is a
round figure and not a measurement; it keeps a room of 500 cheap turns a second hot, as it was.

| how a node learns the others' loads | |
| --- | --- |
| From the directory | A steady stream of writes, each of which a thousand nodes would watch. |
| From pongs, as before | It knows only three nodes, which is too few for a drain. |
| **By asking, while it has something to give** | Chosen. A drain asks everybody once a second, and a node with a heavy actor asks eight. |

A report is always a little old, and several nodes may act on the same one. So an offer carries its shard's load, and the fullness that the source
expects. The target counts shards at their offered load until it has measured them itself, and declines what would exceed that. This replaced the rule
that a node takes one hot actor in 15 s. The four scenes of hot rooms gave the same numbers of moves under the new rule.

- **Shares** are in proportion to cores. Otherwise a small machine among large ones is overloaded by ordinary actors, none of which is worth a move.
- **A drain** sends the shard with most CPU time first, while the targets still have room. An actor of a quarter of a core goes alone, and so does,
  between versions, a replayed actor that takes over 4 ms to save.
- **Connections.** A handover named a few nodes at random, so a node that had just come back empty got no more than the full ones, and the last nodes
  of a roll held most. Putting the emptiest node first in that list would do nothing, since the libraries shuffle it. So the first request names only that node.
  Fifty drains at once then overwhelmed a few empty nodes, so drains that run together now [share each target's rate](lab-across-machines.md#what-two-hundred-machines-found).

Left out: the evening out of shares doesn't look at CPU time, because every node must be able to tell from the directory alone that it has ended.
Where there are no doors, no client is moved unless its node drains.

*Superseded: a node with too few clients now [invites some](deadlines.md), and handovers follow the drain's pacer.*

## Recovery by load

A recovery went by shares of ids alone, because the dead node could no longer say what its shards cost. So its two busiest rooms could land on one node that was
busy already, and stay there until the slow balancing of heavy actors moved them.

| how the coordinator learns the loads | |
| --- | --- |
| From the dead node's pongs | Only three nodes get them, and after a restart of everything nobody remembers them. |
| From the turns in the log | The log has no CPU times, and says nothing of a large actor that is quiet. |
| **From a record in the log** | Chosen. A node logs the load of each move unit and of its heaviest actors, after each sweep and each checkpoint. |

The coordinator asks up to 32 nodes for their loads while it seals the log, and then picks targets with the drain's own rule. At first it fell back to shares whenever
the best target was busy, so that no stopped actor would wait. But a target takes eight shards at once and a coordinator offers 32, so that was the usual case.
In the new test, a node with room for 3.5 MB ended with 8 MB. Now a shard that needs the room waits for it, for a second at most.

## Doors by connections

Doors were evened out by their number alone. The logs of a run of `empires` showed why that isn't enough. A node was killed, and its clients resumed at the other doors. When it
came back, it was given its four old doors, which then had 20 to 28 connections each, while other doors had about 150.

| option | |
| --- | --- |
| Each door's size in the directory, and one plan by sizes | Not built. While clients log in, the sizes are written at different times, and all nodes would act on the difference. |
| Plan by connections alone | Not built. Empty doors would gather on one node, and DNS fills them again. |
| **Plan by number, and let the giver choose the door** | Chosen. The directory still shows when doors are settled, and only live figures are used. |

A drain matches its largest doors with the emptiest targets. A node that stays far fuller than one of its next three on the ring gives that one a large door. The rule of numbers
then sends a door back, which is chosen by size too, so a trade needs no protocol of its own. On a real cluster, a drain of doors with 30, 20, 10 and 0 connections onto nodes
with 0, 10, 20 and 30 now leaves 30 on each. The tests are in `testing/e2e/tests/cluster/placement.rs`.

*Superseded: the trade with a neighbour [has since gone](sick-nodes.md#one-placer).*

## Declined offers

A node that joins takes two shards at once, and the dozens that have a surplus asked it again every 100 ms. Now each waits a random
time, up to a second after five refusals. Five nodes joining 45, in the simulator:

| the directory answers in | declined offers, for about 48 moves | settled after |
| --- | --- | --- |
| 1 ms | 6, now 4 | 0.7 s, now 0.8 s |
| 50 ms | 190, now 39 | 1.7 s, now 2.1 s |
| 200 ms | 420, now 81 | 4.6 s, now 5.1 s |

Each is one seed, and the times are as coarse as the polling, 0.1 to 0.5 s. Letting only the fullest few offer would waste nothing, but one of
them that is stuck would hold up the rest; it was not built.
