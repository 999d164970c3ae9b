# A drain waited for a writer that had one possible replica left

**Found by** seed 610022590 and the reader of the known issues, a model; known-45 and known-46.

**How it showed.** A drain stood still for 30 s if that node had once been slow. It never ended if the writer had lost its link to that node.

**The causes.** A slow replica is passed over for 30 s. And logs took no detours.

**The fix.** A log that holds a drain up tries the node that was slow longest ago again after 6 s, one at a time. It also looks for a detour to nodes that don't answer, and sends its batches that way until a direct replica can be had.

**What failed.** At first each try could add a segment to a log that wasn't trimmed yet, and two older stories objected. Both tries now wait until the log has one segment.
Looking for a detour after any loss of a replica made a node without etcd report waiting mail that it didn't have, so only a drain does that.
A second reader, a model, saw that two more stories dropped detoured batches without need. Without that, `so_it_does_though_the_draining_node_is_restarted` showed a log that left a working detour for a node behind another cut, and so had two copies.
It now leaves only for a node that has answered since.

**What can't be mended.** A writer with no way at all to a substitute, or to etcd and the draining node, still holds the drain, and is named. Only the writer can move its log, and "safe" would leave that log with two copies.
Three older stories show this by cuts that a detour now gets round. They now also drop detoured batches, and assert what they did.

**The tests.** `a_drain_does_not_wait_for_a_node_that_was_slow_a_while_ago` and `a_drain_ends_though_a_writer_reaches_the_only_other_replica_through_a_third_node`. On real nodes the second drain took 10 s.

**The cost.** Such a log's third copy depends on a third node, which carries its bytes.

## A node that was another's only way said that it was safe

**Found by** the tester who checked a record against the promises, a model; record-3. The fix above caused it.

**How it showed.** A node reached only one of its peers, and went on through that. The peer was drained, and said "safe" after 0.9 s. The first was then declared dead, and its clients were cut off.

**The causes.** Its log moved to two nodes that it reached only through the draining one. Without detours it could still move to two whose links had been cut unnoticed, and then stood still until its node was given up.

**The fix.** A node that drains carries no log's batches, and no writer counts on it for that. And a replica that works is left only for a node that has answered since the writer learnt of the drain.
The log then stays, and the drain names its writer.

**What failed.** With the first rule alone, one of the story's ten seeds still failed, by the second cause. To carry the batches and withhold "safe" was turned down: a node that keeps none of the log no longer vouches for its writer.

**The test.** `so_it_does_while_a_writer_reaches_the_others_only_through_the_draining_node`.

**The cost.** A log leaves a draining node one round trip later.
