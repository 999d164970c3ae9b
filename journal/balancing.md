# Balancing

Shares of ids even out ordinary actors. A hot room is invisible to them, so nodes also tell their turns a second in their pongs, and
a busy one gives a hot actor to the idlest of the three that it watches. That had no test. The first ones, in the simulator's
`scenes/balancing.rs`, found it wanting:

| scene | at first | now |
| --- | --- | --- |
| 20 equally hot rooms on one node, 45 s | no move | 1 move |
| three nodes with two rooms each, and an idle one | 4 moves | 1 move, to the same end |
| four rooms on one node, 90 s | 2 moves | 3 moves, one room on each node |

- **The wait was for one actor** to stay worth moving for 30 s. But a node remembers only its eight hottest, and among equals those
  change at every look. Now the wait is for the node, and the actor is picked when it is over.
- **All busy nodes picked the same idle one**, whose load was up to 10 s old, and it then gave two rooms back. Random waits would only
  have made that rarer. Now the target refuses a second hot actor for 15 s.
- After its first move a node waits those 15 s, not 30 again.

Load is counted in turns, since the protocol reads no clock inside a pass. A room of few but slow turns is not seen as hot.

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
