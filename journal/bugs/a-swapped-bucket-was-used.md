# A bucket that was swapped for a copy was used for 30 s

**Found by** the reader of the known issues, a model; known-3.

**How it showed.** In a story, the node stored a checkpoint in the copy, trimmed its log and died. Its actor never came back.

**The cause.** Nothing tells a node of the swap, and its next proof was up to 30 s away.

**The fix.** An upload counts once one of two neighbours has seen it. If they miss it, it has failed, and both sides make a proof. Neighbours that can't look hold it up for 0.5 s at most.

**What else it found.** Uploads now take longer, and a story of compaction failed. Each round of the collector voided the upload that was under way, so a store that was slower than a round was never compacted. That is mended.
Another story failed because the simulated disk brought a freed replica back into room that had been used again, which no disk can.

**The test.** `a_node_whose_bucket_is_swapped_for_a_copy_entrusts_no_turn_to_that`.

**What is left.** A copy that most running nodes are led to at once becomes the store, and what it lacks is named as missing. They could notice that their last challenges are gone, and stop. That wasn't built: if the original is lost for good, going on is what saves
the actors that they have in memory.

**The cost.** Two reads of one byte and four messages for each upload, which ends one read later.
