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

**What is left.** `a_cluster_that_loses_power_with_its_disks_nearly_full_comes_back` fills a disk for 6 of its first 150 seeds. In each of the six, some disk held under 60 KB a few syncs before, so the old logs had been dropped.
Thirty players have a turn of 10 KB each, and the disks hold 300 KB. The turns that waited go to the workers together, before any has reached the log. We first blamed the 8 MB that a log may have uncommitted, which the story doesn't
scale down. With 32 KB, 11 of 300 seeds still failed. A mend would have to know a turn's size before it runs, or hand out few turns at a time on every disk. So it is a [limit](../../docs/known-issues.md), and the story is unchanged.
