# One cut between a node and a forwarder shut out that node's players

**Found by** the testers of the fronts and of resumes, models; fronts-5 and resumes-12.

**How it showed.** The holder and one of four nodes lost only each other. A quarter of the players hung for good, and that node's drain never ended.

**The cause.** Doors were placed without regard to whom the holder reaches. A move's source also needed an answer from every forwarder over its own link, and a forwarder heard of a move only from its target.

**The fix.** The holder names the nodes that it has missed for 3.5 s in the front's record, while most nodes do answer it. All nodes plan by that record, so such a node gives its doors away with their sockets, and gets none.
A probe names the door's target, and goes through a third node if its forwarder is silent. A new holder keeps the same list, so the address can move to a reserve that lacks one node. A holder that just half of the nodes have lost has no lease,
and a reserve that has one now removes it.

**What was rejected.** A node could say in its own standing that it doesn't hear the holder. But all nodes would say so of a dead holder, one after another, and the doors would stampede to the last. A dead holder writes nothing.
Handing the address to the reserve mends no cut from both forwarders, and makes all players wait for a hook.

**The tests.** Six stories in `sim/src/scenes/fronts.rs`, from `a_node_that_is_cut_from_the_holder_gives_its_doors_away_and_can_be_drained` on. The last only guards against the stampede. Random runs now draw such cuts.

**The cost.** One more field in the front's record, which an older record lacks and needs not have. A starved node that says nothing for 3.5 s loses its doors too.

**What is left.** The players wait for about 4 s, and for their next retransmission. A firewall that blocks only the tunnel's port has [its own entry](a-blocked-tunnel-shut-players-out.md).
