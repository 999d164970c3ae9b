# Doors didn't even out while two nodes had lost each other

**Found by** the tester who checks a record of clients' requests, a model; record-5.

**How it showed.** A node returned from a drain, and got no door for as long as it was cut from one other node. The cluster never settled.

**The cause.** A new node is given one door at a time, by the node that the plan names. That one waited for the taker's report, to choose a door of the right size. A door's move can go through a third node, but a report can't.

**The fix.** After 2 s without the report, the giver goes on with the door that the plan names.

**What was rejected.** Letting other givers take turns. It fails if the node that is cut off is the only one with a door too many.

**The tests.** `doors_even_out_though_the_giver_and_the_taker_have_lost_each_other`, and the case `doors-stay-uneven-across-a-cut`.

**The cost.** That door's sockets move through a third node. A first try may be undone while the detour is found.

Shards [had the same trouble](shards-stayed-uneven-across-a-cut.md).
