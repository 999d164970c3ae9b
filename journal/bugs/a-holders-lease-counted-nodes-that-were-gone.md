# The holder stopped answering ARP if half of the nodes that it had last read were gone

**Found by** the tester of the fronts, a model; fronts-2.

**How it showed.** The holder alone lacked etcd while two of four nodes were restarted. Or three of six were drained, and switched off in an outage of etcd. All players hung, and status had no problem.

**The cause.** Its lease took most of the nodes in its own view, with the replaced and the drained, and without the new.

**The fix.** Each node's report says how many nodes vote, and whether it does. Drained ones don't. The lease takes most of the largest such count. A removal needs the directory anyway,
and counts the same nodes there. A holder reports that it lacks a lease, and any forwarder that it lacks the directory.

**The tests.** `a_holder_without_the_directory_keeps_its_lease_while_most_nodes_are_replaced` and `a_holders_lease_depends_on_no_drained_node` failed with "it has lost its lease".

**What is left.** A holder that all nodes hear, and that hears too few of them, is named and not replaced. The reports changed, within protocol 15.
