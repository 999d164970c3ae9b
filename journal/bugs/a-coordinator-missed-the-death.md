# A dead node's actors waited for a coordinator whose view was stale

**How it showed.** A tester of the protocol had the path from etcd to one node drop large packets. Its small probes passed, and its watch hung. When the node before it died, those actors waited for up to 31 s. The same node accepted a drain
and moved nothing, and once advised a salvage for a node that had long been recovered.

**The cause.** A coordinator is passed over if it says that it lacks the directory, or that a recovery is hindered. This one reached the directory, and knew of no recovery. The driver knew that its view lagged, and only said so in status.

**The fix.** A coordinator watches the dead node, so it can tell that it should have heard. If a neighbour is 0.7 s past its timeout, nobody vouches for it, and the view still has it alive, the node says that it is hindered. The next one then stands in.
And a view that is 10 s behind counts as no directory, so that the node refuses drains, and its neighbours make its writes. A shorter time was rejected, since a busy etcd would then stop all moves.

**The tests.** `a_dead_node_is_recovered_though_its_coordinator_does_not_hear_of_the_death`, and `a_view_that_lags_is_named_until_it_has_caught_up` in the directory's driver. Both failed before.

**What is left.** Such a recovery begins a second later than usual. A stale node can still give advice that is out of date, beside the problem that names its view.
