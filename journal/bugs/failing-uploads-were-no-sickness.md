# A node whose checkpoints couldn't be uploaded was never called sick

**Found by** the tester of the core, a model; core-7.

**How it showed.** The node's path to the bucket dropped large packets. It stayed well, and its actors stopped once its log was full.

**The cause.** Its probe of five bytes got through every second, and counted as an upload.

**The fix.** All that probes and proofs store has 16 KB. The neighbours' probes have as much, so a fault that all share still empties no node.

**What failed.** Padding only the probe. A node in trouble proves its store again every 2 s, and that challenge passed in its place.

**What was rejected.** Letting no probe excuse a failing checkpoint. If a store refuses large objects to all, each node that has one would empty itself in turn.

**The test.** `a_node_that_can_upload_only_tiny_objects_gives_its_actors_away`, and the script `testing/cases/cells/uploads.py`.

**What is left.** A proxy that lets 16 KB pass, and refuses larger bodies to one node only. Status has a problem then, but the node isn't sick.
