# A recovery ignored the one sound replica

**How it showed.** In the simulator, one replica of a dead node's log lagged and another had rotted. The dead node was back at once with a
sound disk, but a few milliseconds further away. Status said "no replica can read batch 22 of its log" for ever.

**The cause.** The reading began as soon as two replicas had answered the seal, and later answers were dropped. Each retry lost the same race.

**The fix.** After a reading has failed, the next waits for every replica whose node runs, for up to 3 s. The first still begins with two
answers, so an ordinary recovery is as quick as it was.

Status blames a batch only if the reading that failed had every replica. Otherwise it names the node that hasn't answered, or the one
that must be started.

**The test.** The story `a_recovery_reads_the_restarted_writers_disk_if_another_is_rotten`. The mutant is `bug-last-replica-is-ignored`.

**What it costs.** A retry can take 3 s longer, if a replica runs and doesn't answer.

**Second reading.** Read only, and nothing was found.
