# A node that had been declared dead took connected clients for away

**This is a known issue.**

**How it showed.** The simulator found it: seed 40200387, at 72c6572a. A node was declared dead after a partition, and lacked the directory, so it didn't hear that. The node with the
clients did, and dropped their link for good. Two seconds later, which is half of that plan's `session_timeout`, the actors ran `on_away` for these clients.

In that seed it harmed nobody. The log had been sealed 1.17 s before, so the turns ran in the last 5 ms of the lease, and were never committed. But a story shows that they can be.

**The cause.** Only the directory tells a node that it is dead, and only a seal stops its log. If the directory goes out before the coordinator of the recovery has heard of the death, nobody seals.
The node then goes on serving all who haven't heard, while those who have refuse its link. To its actors, their clients are silent, like those of a node that has died in an outage.
By the code, their sessions expire `session_timeout` later, if the outage lasts that long. No run has shown that.

**Why it isn't fixed.** No fix was tried. An owner without the directory could take nobody for away, but in an outage that silence is the only news of a dead node's clients. The right fix is for
nodes to pass a death on to each other, so that the node restarts itself. That changes the protocol between nodes, and it would stop the actors for all players until the directory is back.

**The test.** `known_issue_an_owner_that_was_declared_dead_takes_no_connected_client_for_away`, in `sim/src/scenes/cuts.rs`, with the usual timeouts and an outage of 70 s. The judge is unchanged,
so a sweep still reports such a seed.
