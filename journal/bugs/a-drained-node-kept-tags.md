# A drained node kept deleted actors' tags in the store

**Found by** a tester, a model; studio-5.

**How it showed.** A node was drained and left running. Its last index kept the tags of sleepers that were then deleted elsewhere, beyond `erase_within_ms`.

**The cause.** Only a checkpoint replaces an index, and a closed log cuts none. The node went on naming the index to the collector.

**The fix.** A node whose log is closed gives its index up. One seed of the story showed a second way: a checkpoint whose cut the log had not committed when it closed stayed under way for good. That is given up too.

**The test.** `a_drained_node_keeps_no_tags_in_the_store_and_can_come_back`.

**The cost.** A drained node no longer has an index by which to notice a stale store, just as a new node has none.
