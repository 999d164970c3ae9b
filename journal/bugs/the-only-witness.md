# Restarted nodes waited for a witness without the store

**How it showed.** The simulator found it, in a seed with [faults that last](../simulator.md#faults-that-last). One node lost the object store, and all others then restarted. They
reached the store and each other, and said for 90 s that they had not proved that they share it. No dead node was recovered. It was first left to an operator, who restarted
that node. Seed 9820757 then met it at a point where the simulated operator doesn't.

**Cause.** The cluster's store is the one that its proven nodes use, however many newcomers have another. The only proven node could read no challenge, so it
said neither yes nor no. The newcomers see the same if they were all started on a stale copy while the real store is down, and neither a time limit nor a majority tells the two apart.

**Fix.** A proven witness that the store has refused for 5 s names the last object that it wrote. If the asker's store has that, it has all that this witness knows of, and the witness abstains.
If all proven ones do, most of the witnesses decide, as after a stop of all nodes. An idle node's last write is its challenge, which it now keeps until the next.

**What a tester of this fix found.** A node without the store writes nothing more, so every copy made since had its last write, however long the others had gone on. They took a copy that was 12 s old, and the one node with the real store
was then told that it had the copy. The witness now also names the last challenge that it has heard of from a proven node. Its neighbours write one every 2 s while it is in trouble.
`they_wait_for_it_on_a_copy_that_lacks_what_they_wrote_without_it` failed before. That wasn't enough for the tester's run, in which the node hadn't noticed its loss, so
it also names the newest object that its neighbours' pongs have told of (`…that_lacks_a_neighbours_last_object`). A dead node's challenge is kept until it is recovered. If it is deleted in the moment before the last others die, they wait as they used to.

A tester then set all clocks an hour ahead for a moment. An object of that time stayed the newest after it was deleted, so the witness never abstained. It now names the one that a neighbour has last written
(`they_go_on_though_the_clocks_were_once_ahead`, which failed before).

**What a copy can still do.** It passes if it was made after all those writes, most witnesses were restarted on it, and no proven one reaches the real store. A restart of all nodes
on it has always passed. What others wrote to the real store in their last seconds is then named as missing, and the runbook says how to copy it.
Such nodes used to wait, so a second reader listed this as a known issue: `excluded_a_copy_that_was_made_as_they_stopped_is_told_from_the_store`.
No fix tells that copy from the real store, since it has every object that a running node knows of. The only choice is to wait in both cases, which is the bug above, and is far likelier than a copy of the last seconds. Nothing is lost while both stores are kept.

**Tests.** `restarted_nodes_go_on_though_the_last_proven_one_cannot_reach_the_store`, which was an expected failure, and `they_wait_for_it_on_a_copy_that_lacks_its_last_write`. The simulated operator no longer
restarts such a node. With the fix held back for a minute, seed 9820757 ran as before until then, and passed. The story that proofs leave nothing now demands one object for each running node, after a crash too.

**Cost.** One object of five bytes for each node, and a new message between peers.

**Another.** Seed 12124946 showed [a node that stayed unproven without the directory](a-node-without-the-directory-stayed-unproven.md).

**A third** (known-22, from a sweep). In seed 622083088 of 9b4b1d2f the restarted nodes waited for ever on the real store. The guess was that the collector had deleted what the witness named, but naming less let copies pass in two stories.
A print of the keys showed the cause. A neighbour had stored only the second copy of an index when it died, and the askers looked for the first. They now take either, and a later challenge in place of the one that is named.
The test is `restarted_nodes_find_a_neighbours_last_index_under_either_key`.
