# Changing the list of doors

**The problem.** One node was restarted with four more doors, and the next drain of another never ended. That node had accepted a door which its own file lacked, and planned only for the doors of its file.

**The options.**

| option | why, or why not |
| --- | --- |
| Each node publishes its list, and all plan for the union | 400 nodes with 1,600 doors each would put 13 MB into the directory. |
| Each node plans for its list and for the doors that it holds | A new door's planned claimant may not list it, so each claim waits out one timeout for every such node. |
| Each node publishes a checksum, and a list takes effect once all have it | Built first. The simulator's seeds 176 and 472 founded a cluster with two lists, and most of its doors never opened. |
| The same, but the list that most nodes have adds its doors | Chosen. Few claims meet a node that lacks the door, and the directory's records say which other doors there are. |

A door's record can't be deleted, since its generation must go on rising. So a retired door has an owner that is nobody. Without that mark, any later difference of lists would bring back an address that
may be in use elsewhere. A door is retired only when it has no clients or has lost its node, because closing it would break plain connections.

**Other settings.** Reading every key for what two nodes must share found three that broke a mixed cluster without a word: `tls`, `clients.tls` with doors, and `doors.port`, which would have two nodes
answer for one address. They are refused by name.

**The first story missed the bug.** The new door opened on the last node that listed it, and stayed there until that node's turn. So no node that lacked the door ever had to give it away, and the mutant failed only at a later step. The story now drains the door's holder twice.
