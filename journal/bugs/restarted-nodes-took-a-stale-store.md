# Nodes that had just restarted took a stale store without a word

**Found by** a tester, a model; suspects-12 and K2.

**How it showed.** The store was replaced by an old copy within 2 s of a restart. The nodes wrote 19 objects into it, no actor answered, and status had no problem.

**The cause.** A node had nothing to look for until its first checkpoint.

**The fix.** While a node has actors and no index, it requires the challenge with which it proved the store. A copy without that is older than this run.

**The test.** `nodes_that_have_just_restarted_tell_a_stale_copy_and_call_no_actor_missing`.

**Turned down:** the index that was recovered, since only the coordinator knows it and the collector soon deletes it. And a pack of the catalog, since one lost pack would then stop a node's checkpoints.

**What failed.** At first the challenge counted as soon as the proof had passed. Two stories objected, in which the true store comes back between the challenge and the verdict. So it is now read back first.

**The cost.** One read with each proof of a node that has no index, and the usual checks from its first actor on.
