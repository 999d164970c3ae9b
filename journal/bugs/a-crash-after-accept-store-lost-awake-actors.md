# A crash just after `accept-store` lost awake actors

**Found by** a tester, a model.

**How it showed.** A node was killed within a second of the command's exit with 0. Its recovery needed a lost index, and the salvage took 19 of 19 actors back by two turns.

**The cause.** The node replied at once. Its log went on starting at the lost index until a whole checkpoint was stored and a trim was due.

**The fix.** After the order a node cuts a checkpoint and trims its log at once. Until the directory has that start, its status has `is_storing_anew` and a problem. The command orders all nodes, and then waits for each.

**The test.** `a_crash_just_after_the_acceptance_loses_no_awake_actor`, and `a_node_that_is_killed_just_after_accept_store_loses_no_awake_actor` on real nodes.

**Turned down:** a late reply from the node. No upload counts until most nodes have accepted, so a script or an older command that orders them one by one would time out at the first.

**What failed.** On real nodes the wait at first never ended in one run of three. A node had got the order just before it noticed the stale store, and then waited for another. An order now holds until the trim.

**The cost.** The command takes as long as the upload, and exits with 7 after two minutes.
