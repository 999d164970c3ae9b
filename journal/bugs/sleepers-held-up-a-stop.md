# A node that had to go didn't drain, since its sleepers would crowd the others

**Found by** a tester, a model.

**How it showed.** Sleepers took 30% of each of four nodes. After SIGTERM a node waited until it was switched off, and 3 of 12 clients broke. A node without the store kept all its actors.

**The cause.** [The limit for planned work](../lasting-memory.md), 3/8 of the memory, was applied to every drain. It is meant for an operator, who can add a node first.

**The fix.** A node that is told to stop, or lacks the store, doesn't ask whether its sleepers fit. Their tags give way as after a death, and a target that is full of rows still refuses them. A node that is only slow empties itself if they fit under 5/12.

**The tests.** `a_node_that_is_told_to_stop_drains_…` and `a_node_without_the_store_empties_itself_…` in `scenes/sleepers.rs`.

**The cost.** Such a drain can leave queries incomplete until there is room again.
