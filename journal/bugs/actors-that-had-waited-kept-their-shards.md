# Actors that had waited kept a shard each

**How it showed.** A tester of the operator's tools had 6,000 replayed actors wait for their build, and started a canary of that build, as the runbook says. Afterwards the cluster had 9,670 shards in place of 73, for good. The next
lost node took 16 s to recover, or 73 s on a busy machine, and not 1.8 s.

**The cause.** A canary may be given only the actors that wait for it, so each is cut out into a shard of its own, and its drain scatters those. Such a shard went back to its neighbour, to be merged, only once its actor had ended.

**The fix.** A node with over 32 of them sends back those whose actors are neither hot, large nor stopped. So a few actors that an operator has moved stay, and so do all that were moved for their load.

**The test** is the story `light_actors_that_were_moved_one_by_one_do_not_keep_their_shards_for_good`.
