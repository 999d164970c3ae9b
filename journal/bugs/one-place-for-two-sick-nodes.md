# A slow node kept one without the store from emptying itself

**How it showed.** The first seeds with [faults that last](../simulator.md#faults-that-last) gave one node a slow disk and took the object store from another.
The second node's sleepers never woke, though three or four nodes were well and had room.

**Cause.** A tenth of the nodes may empty themselves at once, or one. A node that has done so keeps its place for as long as it is sick, and a slow disk is
noticed sooner than a lost store. So the node whose actors were only slow had the place, and the one whose actors couldn't run waited for ever.

**Fix.** A node that lacks the store may begin while fewer than twice as many are emptying themselves. The cap is there so that a wrong judgement can't
empty much of a cluster, and it still does that. The other nodes must have room, as before.

**Test.** `a_node_without_the_store_gives_up_its_sleepers_though_a_slow_one_has_emptied_itself`, in `scenes/neighbours.rs`, which failed before the fix.
The seeds draw the two faults together.

**What it leaves.** If more nodes than that lack the store, or are sick before them, the last ones keep their sleepers. Status names each, and a drain
that is ordered needs no place.

**Cost.** Up to a fifth of the nodes, or two, can be empty at once.
