# A node that had been declared dead took connected clients for away

**How it showed.** The simulator found it: seed 40200387, at 72c6572a. A node was declared dead after a partition, and lacked the directory, so it didn't hear that. The node with the
clients did, and dropped their link for good. Two seconds later, which is half of that plan's `session_timeout`, the actors ran `on_away` for these clients.

In that seed it harmed nobody. The log had been sealed 1.17 s before, so the turns ran in the last 5 ms of the lease, and were never committed. But a story shows that they can be.

**The cause.** Only the directory tells a node that it is dead, and only a seal stops its log. If the directory goes out before the coordinator of the recovery has heard of the death, nobody seals.
The node then goes on serving all who haven't heard, while those who have refuse its link. To its actors, their clients are silent, like those of a node that has died in an outage.
The mirror case is as bad: the dead node's own clients stay connected to it, and their sessions expire at the actors of those who have heard.

**The fix.** Each pong has a checksum of the nodes that its sender takes for alive. If that differs, the pinger sends its list, and is told which of those are dead. It still has links to them, and tells them to restart.
The ring is connected, so wherever some nodes have heard and some haven't, two such are neighbours. The news takes one ping and three messages, at any size of the fleet, and no node keeps anything for it.

**What was turned down.** To mark the death in the hearer's view would let it recover the node from an old record of its log. To flood the ring takes 100 rounds of pings at 400 nodes.
An owner without the directory could take nobody for away, but in an outage that silence is the only news of a dead node's clients.

**The cost.** The dead node's actors now wait for the directory for all players, as after any death in an outage. A pong has some 9 bytes more.

**The tests.** `an_owner_that_was_declared_dead_takes_no_connected_client_for_away` and `a_client_of_a_node_that_was_declared_dead_keeps_its_session`, in `sim/src/scenes/cuts.rs`. Both fail at b810d9e1.
