# A busy log never replaced a replica that it couldn't reach

**How it showed.** A developer's sweep found it, in one of 300 seeds. A writer was cut from one replica for good, and opened a segment on the same three nodes every 100 ms. That replica had
last said that its disk was short of room, so no turn ran either. Without that, the log would have had two copies for as long as the cut lasted, and status named nothing.

**Cause.** A replica is called slow if it gets no further for 3 s, and each new segment began that time anew. With the default sizes, a log that takes over 21 MB a second, or over 0.7 MB beside a disk
that is short of room, has no segment that lasts so long.

**Fix.** When a segment ends, the writer remembers which replicas have stored nothing of it. One that stays so for 3 s, through however many segments, is slow.

**Test.** `a_log_that_is_trimmed_all_the_time_replaces_a_replica_that_it_does_not_reach`, in `scenes/replicas.rs`, which failed before.

**Cost.** None on the path of messages.
