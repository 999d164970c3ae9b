# An order to interrupt a shard was lost with its node

**How it showed.** It was found by reading, and then shown in the simulator. A move's target loses its log, and a salvage hands the shard
back to its source. The target may have run turns, so the source must end the actors' sessions and number their letters anew. If the source
died just then, the old sessions went on, and by reading, new letters could be taken for repeats.

**The cause.** The order was a chore in memory, which each actor's next visit carried out. It was lost with that visit or with the node,
and also if the source was dead before the shard came back.

**The fix.** The source logs the interruption of every awake actor at once, as an entry of its image, and then a `Hold` of the new
generation. The write that hands the shard back also lists it under `interrupted/SOURCE`. If the source dies, its coordinator interrupts
each listed range for which the log holds only an older generation. The chore is gone.

**The test.** The story `a_shard_that_a_salvage_hands_back_is_interrupted_though_its_source_dies` has the source live, and die at three
moments. The mutant is `bug-interruption-dies-with-its-node`. No test gives the visit up.

**What it costs.** The directory's key `salvaged/NODE` is replaced by `interrupted/NODE`. Shards of one source are handed back one at a time.

**Second reading.** Read only. Nothing was found, except that a key `interrupted/NODE` is never deleted. There is one for each source that a
salvage has handed a shard back to.
