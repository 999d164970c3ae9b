# A drain offered its shards to the same two refusing nodes for ever

**How it showed.** Two nodes were emptier than the rest, and were busy or could not be reached. A drain asked only those two until its deadline had passed, while
five others would have taken every shard. With busy nodes it named nothing that blocked it, and did not count as late.

**Cause.** The placer always picks among the emptiest. A busy node is passed over for 50 ms, and a silent one for 2 s. If finding out that the next one refuses takes
that long, the first is due again. A refusal as busy was never reported, and lateness went by the drain's mean pace.

**Fix.** A node now remembers its refusals for as long as no offer is taken. After a second of that, it asks only nodes that haven't refused, and then the one that
refused longest ago. So every able node is asked in turn, however many refuse. A hot shard then goes to any node that it doesn't crowd, and after ten seconds the refusers
no longer count as having room. Recoveries choose by the same function, and a drain's doors by the same rule. After three seconds a drain names the busy nodes, and after ten it is late.

**Tests.** In `sim/src/scenes/bystanders.rs`: `a_drain_passes_over_two_busy_nodes_whose_answers_take_over_50_ms`, `a_drain_passes_over_two_nodes_that_it_cannot_reach` and
`a_drain_whose_offers_are_all_declined_says_so_and_that_it_is_late`. Each fails without the fix. No test has a recovery or doors in that loop.

**What failed on the way.** Nothing.

**Cost.** While the emptiest nodes refuse, shards go to fuller ones, and are evened out later. In the story with busy nodes the drain takes about 30 s,
with every node's event loop slowed to a pass in 60 ms. No format changes.

**Second reading.** An offer that is taken ends the row of refusals, so two emptier nodes that accept and then fail looked like a way round the fix. Trial stories had two that can't write to the directory, or whose links
were cut after each acceptance, also with a shard that takes 12 s to copy. Every drain ended within 23 s. A drain of doors beside seven nodes without the directory took 3 s.
`a_recovery_passes_over_two_busy_nodes_whose_answers_take_over_50_ms` is new. It also passes without the choice of the least tried, so it shows only that a recovery has no such loop there.
