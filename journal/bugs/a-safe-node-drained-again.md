# A node that was safe to switch off drained again

**Found by** a sweep of the simulator, in seed 620030640; known-7.

**How it showed.** The only node with doors was drained, and another was added. The first moved its doors for 0.5 s, while its status said safe.

**The cause.** A node kept the doors that nobody could take, and had to move them once somebody could. That it was safe was remembered from before.

**The fix.** A drained node's doors count as having no owner, so the first node that can hold them claims them, as after a death. They have no clients by then. The claim expects the old owner's standing, in case that was uncordoned meanwhile.
Each status also works out anew whether the node is empty.

**The test.** `a_node_that_is_safe_stays_so_when_a_taker_for_its_doors_comes` fails without the fix.

**What was turned down.** Waiting for a taker would break the deadline. Deleting the door's record would lose its generation.

**The cost.** None is known.
