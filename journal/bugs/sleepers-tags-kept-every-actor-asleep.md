# Sleepers' tags kept every actor asleep

**Found by** a tester, a model; pressure-4.

**How it showed.** After a drain that said "safe", or a death, the tags of 63,000 sleepers filled the other nodes' budgets. No sleeper woke, no actor was created, and `actor delete` timed out.

**The cause.** Rows and tags counted in the budget that admits actors, but nothing could free them, and no move asked about them.

**The fix.** They have a limit of their own, and the budget always has room beyond them. Tags that don't fit are dropped, and derived again later. A drain that wouldn't fit is refused, and status and doctor warn beforehand. A deletion or a reset doesn't wait for the budget. [The design](../lasting-memory.md) has the options.

**The test.** In `scenes/sleepers.rs`: `a_drain_whose_sleepers_would_not_fit_…`, `after_a_death_only_the_tags_that_do_not_fit_wait_for_room`, `a_node_that_is_full_of_sleepers_…` and `a_sleeper_is_deleted_though_players_fill_the_budget`.

**The cost.** Drains, imports and creations are refused at limits that didn't exist. Queries are incomplete while tags lack room. A node's record has one more key.
