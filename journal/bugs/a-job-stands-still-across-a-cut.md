# A job stood still while two nodes had lost only each other

**Found by** the tester of the core, a model; record-4.

**How it showed.** Calls and letters went on through a third node. A job missed about a quarter of its actors until the cut healed. An order through one of the two nodes, for an actor on the other, failed too.

**The cause.** A part lists its actors at each owner's admin port (`admin/src/server/actors.rs`). Those requests took no detour, nor did any other command that a node passes on.

**The fix.** Before a node passes a command on, it finds the way with a harmless question (`admin/src/server/detours.rs`). The other node has 400 ms to answer, and then up to three thirds are asked to reach it.
The command goes the way that answered first, and only once, so an order can't run twice. If none answers in 2 s it goes directly, as before, and a page still names the node that it lacks.

**What was rejected.** Sending the command through a third after it has failed directly. A cut is silence, so each list would first wait out its whole patience, and an order might have arrived.
Going by the protocol's own detours: those exist only where mail has flowed, and say nothing of the admin port.

**The tests.** `lists_and_orders_go_through_a_third_node_between_two_that_have_lost_each_other`, `a_list_names_a_node_that_no_way_reaches`, and the case `a-job-waits-across-a-cut`.

**The cost.** A way is kept for a second, so there is one more round trip in each second of commands for a node, and 400 ms under a cut. A command for a silent node that isn't given up yet fails 2 s later.

**What is left.** A request that is sent as the cut begins still fails, and a job repeats it. `decant status`, a ban's confirmation and `decant actor tail` take no detour, and name the node that didn't answer.
