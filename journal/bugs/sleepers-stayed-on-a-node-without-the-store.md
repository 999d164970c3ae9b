# The sleepers of a node without the object store couldn't wake, though its neighbours could read them

**How it showed.** Two known issues, which the simulator and its second reader had found. A node that alone lacks the store [empties itself](one-node-without-the-store.md). It can't if the others lack room, or if it
[lacks the directory too](drains-waited-for-a-node-without-the-directory.md). Its sleepers then gave no answer for as long as that lasted.

**The cause.** The only way out was to move them, and all that they need is one read.

**The fix.** Such a node *borrows* its reads of images from the nodes that ping it (`snapshots/borrowing.rs`), for as long as it is sick for want of the store. Objects never change and each extent has a checksum, so it doesn't matter who reads. A neighbour
answers only if it has proved its store, and only bytes are believed, so no actor is called lost on another's word. The node's proofs still go to its own store, so it stays sick, and empties itself if it can.

**The tests.** In `sim/src/scenes/neighbours.rs`, `its_sleepers_wake_though_the_others_are_full` and `so_they_do_though_it_lacks_the_directory_too` were the expected failures. `so_does_a_large_one_though_a_neighbour_is_no_better_off` failed before too.
The older stories took an answer to show that the node had given its sleepers up, so they now also look where those are.

**What a tester of this fix found.** Each piece went to a neighbour that was drawn anew, and one failure threw away all that was gathered. Beside a second node without the store, a sleeper of 6 MB never woke. That was a regression where the store only refused uploads, since the node had stopped
trying its own reads. A read now stays with a neighbour until that fails, then asks the others for the same piece, and fails only when all have. A node whose store has just answered a read borrows none. The story's sleeper now has 4 MB and not 0.4.

**What is left.** Nobody uploads for that node. So its log grows to its limit, 2 GB by default, and its actors then stop. Nor can those that have woken sleep again, so it wakes no more once `max_state_bytes` wait to be uploaded. The stories of the log are
`known_issue_the_actors_of_a_node_without_the_store_go_on_though_the_others_are_full` and `known_issue_the_actors_of_a_node_without_the_store_or_the_directory_go_on`. These ways out were thought through, and none was built:

- *Borrow uploads too.* A log is trimmed on the word that an object is stored, so a mistake there loses acknowledged turns, where one in a read only fails a checksum. A neighbour would also have to gather objects of 32 MB or more in its memory, and the
  witnesses of a proof rely on what a node has itself last written.
- *Split off the sleepers and move them.* They lie between the awake actors, so that takes up to two records in the directory for each of those, which never merge again. It does nothing for the log, and needs the directory.
- *Move shards without the directory.* The target's claim would be safe. But guarantees promise that such a node begins no move, and its view of who has room, or is alive, is old.
- *Have it stop itself.* That closes its players' connections, which must stay open while the directory is away. It couldn't join again, and two such nodes that share a log would leave each other unrecoverable.

**The cost.** Two new messages between peers. Up to 1 MB at a time shares a link with pongs and the log, in pieces of 128 KB, so a large image comes slowly: a piece for each round trip to the store. Actors that wake there fill that node's log sooner.
