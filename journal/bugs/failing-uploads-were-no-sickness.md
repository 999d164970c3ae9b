# A node whose checkpoints couldn't be uploaded was never called sick

**Found by** the tester of the core, a model; core-7.

**How it showed.** The node's path to the bucket dropped large packets. It stayed well, and its actors stopped once its log was full.

**The cause.** Its probe of five bytes got through every second, and counted as an upload.

**The fix.** All that probes and proofs store has 16 KB. The neighbours' probes have as much, so a fault that all share still empties no node.

**What failed.** Padding only the probe. A node in trouble proves its store again every 2 s, and that challenge passed in its place.

**What was rejected.** Letting no probe excuse a failing checkpoint. If a store refuses large objects to all, each node that has one would empty itself in turn.

**The test.** `a_node_that_can_upload_only_tiny_objects_gives_its_actors_away`, and the script `testing/cases/cells/uploads.py`.

**What was left.** A proxy that lets 16 KB pass, and refuses larger bodies to one node only. Status had a problem then, but the node wasn't sick.

**The second fix.** No fixed size will do. A node whose larger upload has failed for 5 s stores as many bytes on trial, which rules out the object's own fault. If that fails, its neighbours try the same size.
It lacks the store once two of them have passed and its next trial has failed again. A trial is made once, and counts for nothing else.

**Rejected.** Larger probes: a probe is repeated until it passes, so a limit that all nodes share would have spread from neighbour to neighbour as an outage.

**Its tests.** `so_does_one_whose_proxy_lets_probes_pass_and_no_checkpoint`, and the next story for a limit that all share.

**Its cost.** While a large upload is stuck and small ones pass, that node and its neighbours each upload as many bytes at most every 3 s. Two more messages between peers.

**The trials bred a bug,** which `no_message_of_a_peer_brings_a_node_down` found. A peer could ask for a trial of any size, and the node aborted as it made room for that. It now takes none that is larger than any object. The first limit, of 544 MiB, forgot what the runtime keeps for an actor, as a second reader, a model, found.
