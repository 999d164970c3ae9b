# A removed replica counted as alive

**How it showed.** A tester of the operator's tools read it in the code, and a story then showed it. A node that had started after another was removed said that a log lacked no replica, though one of its
three was the removed node. So `decant status` there hid that problem, and could call the cluster settled. It lasted while the log's writer couldn't replace that replica.

**The cause.** The status counted each replica that wasn't known to be dead, and a node knows only of the deaths that it has seen.

**The fix.** It counts those that the directory lists as alive, as the choice of replicas does. So no decision of the protocol was affected.

**The test** is the story `a_node_that_never_saw_a_removed_replica_does_not_count_it`.
