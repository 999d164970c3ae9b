# A node without the directory never proved its store

**How it showed.** A sweep of fresh seeds found it, in seed 12124946. A new node had yet to finish its proof when it lost the directory for good. All other nodes then restarted. Its sleeper never woke, though it reached them and the store.

**The cause.** It chose its witnesses by its view, and asked runs that had ended. A node that is given up can't answer, and the rule for newcomers waits for every owner.

**The fix.** Such a node also asks those that ping it, which run however old its view is. Their word counts only if they are proven. A proven node has the cluster's store whoever has chosen it, but a majority of unproven ones means
something only if all nodes choose the same.

**The tests.** `a_node_without_the_directory_proves_its_store_though_all_that_it_knows_have_restarted`, and `such_a_node_is_told_if_it_has_a_copy`, in `sim/src/scenes/neighbours.rs`. Both failed before.

**The cost.** Up to three more small messages in each tick, while a node lacks both its proof and the directory.
