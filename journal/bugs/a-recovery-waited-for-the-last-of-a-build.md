# A recovery waited for ever for the last node of the dead one's build

**How it showed.** In a seed with a lasting fault, found by the second reader of the simulator. During a release, the only other node of a dead node's build lacked the directory, and so declined every shard. None went to another node.

**Cause.** A recovery chose only among the nodes of the best rank, which are those of the same build, however long they refused. So it would have for a node without the object store.

**Fix.** Once all offers have been in vain for 10 s, the nodes that have refused rank last. Replayed actors that need the old build then wait on their new node, as they do if there is none, and the others run.

**Test.** `a_recovery_turns_to_another_build_if_the_last_node_of_its_own_keeps_refusing`, in `scenes/releases.rs`, which failed before.

**What is left.** The 10 s begin again whenever some node has taken shards, so a large recovery can wait for them several times.
