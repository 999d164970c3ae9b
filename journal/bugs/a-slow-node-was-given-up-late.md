# A node that died just after it had been slow was given up late

**Found by** the audit, as finding 74; known-43 and weakened-14.

**How it showed.** A node was paused four times for 2 s, and then cut off. It was given up after 4.9 s, and a client waited 6.2 s.

**The cause.** Slow pongs lengthen a node's timeout, up to 15 s. That is meant for a starved process and for a lossy path, and it held for a machine without power too.

**The fix.** A watcher already asks its kernel whether the other machine acknowledges. If that hasn't for a whole `failure_timeout`, the longer time no longer holds, unless the path has lost packets in the last 30 s.

**What was rejected.** Doing so on lossy paths too. There a silence of seconds is usual, and the node would be killed for being sick.

**The test.** `a_node_whose_process_has_just_been_slow_is_given_up_soon_once_its_machine_is_off`.

**The cost.** A starved node that is also cut off for 2 s is given up, as a quick one is.

**What is left.** A node that was slow and then freezes, or that had a lossy path, still gets up to 15 s. Until then it looks just as it did while it was slow.
`known_issue_a_node_that_has_just_been_slow_is_given_up_in_time_if_it_freezes` shows that.
