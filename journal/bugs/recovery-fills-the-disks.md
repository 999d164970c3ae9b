# The recovery of one busy actor filled the disks

**How it showed.** In an outage of the store, one room wrote until the logs stood still. All nodes restarted and the store returned. Two
disks of 2.2 GiB then failed with "No space left on device", and the cluster stayed down.

**The cause.** All of an actor's entries since the last checkpoint are one payload. A target looks at the room only between payloads, and no
checkpoint covers one before its end. The dead log still takes its room meanwhile, and only the reserve of 1 GiB is free.

**The fix.** If the log has more of an actor than a quarter of `log_trim_bytes` (8 MB), the coordinator uploads that tail, in objects of
32 MB, and hands over only its place. Its shard waits for the upload, and the others don't. The objects bear the dead node's name, which
the collector already spares until the node is recovered. Large entries are also no longer copied as the log is read.

**The tests.** The stories `a_cluster_comes_back_though_one_actor_has_written_more_than_the_reserve` and
`a_tail_of_several_objects_outlasts_a_slow_recovery`. Seeds with a small `log_trim_bytes` take this path too. The mutant is
`bug-long-tail-goes-to-the-log`.

**What was turned down.** Sending the entries in parts has each checkpoint upload all earlier parts again. Pausing the write can't work,
since a checkpoint waits for it.

**What it costs.** Such an actor waits for an upload and a download, in place of a write to the log. Its recovery needs the store to take
writes, and not only to answer reads.

**Second reading.** The tails' objects were read against each step of a collector's round, the death of their new owner, a second coordinator and
a salvage's search for indexes. Nothing was found. 300 dense storms with a `log_trim_bytes` of 4 KB and a collector every 200 ms broke no
promise.
