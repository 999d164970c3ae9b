# Garbage stayed while some nodes lacked the directory or the store

**How it showed.** The author of [the first fix](one-nodes-trouble-stopped-the-collector.md) left two known issues. A node that alone lacked the directory freed none of its own objects. And nobody collected while the first four nodes
lacked it. Reading the code for those showed a third case: nobody collected while the first node lacked the store and couldn't empty itself. Deleted data stayed beyond `erase_within_ms` in each.

**The causes.** An object is free once the directory says that its node's recovery begins after it. A node without the directory didn't write that, and went by its view. Only a node's three watchers hear that it lacks the directory, and
nobody asked about the store.

**The fix.** While its neighbours offer to, such a node has them write where its log starts, as they do when it replaces a replica. It goes by the write that has won. That write depends on the node being alive, so every view that shows
its death has it. A sick node collects only if all are sick. And a node stands in for those that it can't hear once none of them has finished a round for two intervals and 10 s, unless a neighbour before it has the directory.
That time begins anew after an outage, or all nodes would collect at its end.

**The tests.** `garbage_of_a_node_without_the_directory_is_collected`, which was an expected failure, and now also recovers that node. `garbage_is_collected_though_the_first_four_nodes_lack_the_directory` and
`…though_the_collector_lacks_the_store_and_keeps_its_actors`. Each kept some 60 packs for one actor before.

**The cost.** While no round ends, a node whose three neighbours drain or lack the directory tries too, and reports the same problem.
