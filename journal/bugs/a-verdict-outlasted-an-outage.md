# A verdict from an unnoticed outage of etcd cost a sound node

**How it showed.** Other changes shifted the simulator's draws, and `a_short_split_that_takes_the_leader_of_etcd_along_costs_no_node` failed. At 1c7ef61c it fails in 8 of 121 seeds too, but in none of the ten that it used.

**The cause.** A watcher that notices an outage counts the silence anew from its end, so that nodes which were cut off with etcd's leader can be heard again. One that noticed late had already begun to declare its neighbour dead. It repeated that write when etcd was back, 0.1 s before the cut healed.

**The fix.** A watcher that lacks the directory stops repeating such a write, and judges anew. The story failed without that, at its first seed. It was not shown on real processes.

**What is left.** The first write can land by itself, though its node gets no answer: `known_issue_no_draw_of_a_short_split_costs_a_node`. A watcher would have to hear from the directory once after the silence began, which adds a round trip to each failover.

**The cost.** If a node really dies just as etcd goes out, such a watcher waits the usual timeout after the outage, as all others do.
