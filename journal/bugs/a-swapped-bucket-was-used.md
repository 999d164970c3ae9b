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

## Silence counted as a yes

**Found by** the tester of the fronts' fixes, a model; tried-fronts-4.

**How it showed.** If reads took 0.6 s, or two neighbours were swapped, 19 to 35 of 100 actors were stopped once the swap was undone.

**The cause.** An upload counted after 0.5 s without an answer, and one neighbour's yes outweighed the other's no.

**The fix** (`proof/sightings.rs`). An upload counts once most witnesses have seen it, since their store is the cluster's by definition. No time ends that wait. A dead witness is replaced in the view, and the questions take detours.
Five nodes can't look at all uploads of 400, so three neighbours that all see it stand in for them. They also serve a node without the directory, whose witnesses may all be gone.

- A node that has yet to prove its store has no say, or newcomers with a wrong address would stop all checkpoints.
- One that was proven and has lost its proof stays silent, which counts against. In a tie of two against two, the side with the true store may be the first to fail.
- Half is enough if the store has failed all the others' reads for 5 s. Otherwise one node without the store would stop a cluster of two.

**What failed.** At first every question took the detours' way, and so counted as mail. A node without the directory then said for ever that its mail for a dead witness waited, which an older story caught. Only repeated questions do now.
A majority of the neighbours alone was turned down: three adjacent nodes of 400 would be one.

**The tests.** The five `nor_does_it_…` stories in `scenes/copies.rs`, `uploads_count_though_one_other_node_is_dead_or_lacks_the_store` and its neighbour, three mutants, and the case `cells/swapped_bucket.py`.

**What is left.** A copy becomes the store if three witnesses are led to it at once, or a node and three neighbours. So it does in a cluster of two, if the true store fails the other node as the first is swapped, or if that other node is restarted
while they disagree. The first reads the same bytes as one of two nodes losing the store, which must stop nobody.

**The cost.** Three or four reads of a byte for each upload, not two, and it waits for the slower ones. While most nodes lack the store or can't be reached, the rest trim no log either. So it is while just half have a copy. Two messages between nodes have changed.

**What a tester of this fix found** (a model; again-core-3). An upload chose its neighbours once. So a node without etcd never trimmed its log again after two others had restarted, and its actors stopped.
They are now chosen at each repeat, and fewer than three will do if they and the node are most of its view. See `so_does_an_upload_that_began_while_its_neighbours_were_down`.
Such a node still waits for etcd if half of the nodes in its view have left for good.
