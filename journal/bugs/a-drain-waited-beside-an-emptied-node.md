# A drain waited for ever, though a node that had emptied itself could have taken its replicas

**How it showed.** A developer's sweep found it, in seed 7710213. Of five nodes, one had emptied itself for a slow disk, and two were cut from each other. A fourth was drained, and kept the logs of those two for good.

**Cause.** The two could choose only between the emptied node and the drained one. Both count as draining, and the drained one was well, so it won.

**Fix.** A node that only empties itself ranks above one that somebody drains. Commits need only two of three replicas, so its slowness delays nobody while the others are sound.

**Test.** `a_node_that_has_emptied_itself_replaces_a_drained_replica_if_no_other_can`, in `scenes/replicas.rs`, which failed before.

**Cost.** None on the path of messages.
