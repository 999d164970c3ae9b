# Newcomers with a copy of the store outvoted the nodes that had the real one

**Found by** the tester of the core, a model; core-2.

**The cause.** Unproven nodes get shards in an outage, so all five witnesses could be unproven. They then went by their majority, as after a stop of all nodes, and proven nodes believed them.

**The fix.** Witnesses that own actors and are all unproven first hear every living node, and any proven one decides. A proven node counts only proven witnesses. A note of each proof in the directory would have cost a write for each start.

**What failed.** Asking only owners and draining nodes missed old nodes that had drained and were uncordoned.

**The test.** `newcomers_that_join_on_a_copy_in_an_outage_outvote_nobody`.

**The cost.** In that state five nodes link to all others, and wait until a silent one is declared dead.
