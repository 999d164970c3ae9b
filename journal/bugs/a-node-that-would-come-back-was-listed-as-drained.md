# A node that would come back was listed as drained

**How it showed.** A second reader of [an earlier fix](a-node-on-another-store-said-safe.md) suspected it, and a test on real nodes showed it. A node on a copy of the store drains itself, and returns
once its mount is right. Its own status rightly didn't say "safe", but `decant nodes` and `decant status` called it drained, which an operator takes for the same.

**The cause.** Both printed the standing from the directory, which only says that a node is empty. The dashboard already went by the node's own word.

**The fix.** So do both commands now: a node that answers, and says that its drain isn't safe, is listed as draining.

**What was right.** `decant_drain_blocked` is 1 for such a node, since its drain can't end without an order, and the status says which. For a sick node that empties itself it is 0.

**The test** is `a_node_on_a_copy_is_listed_as_drained_only_once_that_was_ordered`.
