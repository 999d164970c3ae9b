# A release that added tags ignored the budget

**Found by** a tester, a model; field4-2.

**How it showed.** A release gave 100 tags to each of 200,000 sleepers, and all nodes were killed again and again.

**The cause.** Labelling asked for room in the log, but not in memory.

**The fix.** It begins no batch at the limit for rows and tags, and every row that is logged there loses its tags. Status says so. A node at that limit may still be drained, so the release can be rolled back. [The design](../lasting-memory.md) has the options.

**The test.** `after_a_death_only_the_tags_that_do_not_fit_wait_for_room` in `scenes/sleepers.rs`, where labelling must leave such sleepers alone until there is room.

**The cost.** Queries stay incomplete until the cluster has more memory or fewer tags.
