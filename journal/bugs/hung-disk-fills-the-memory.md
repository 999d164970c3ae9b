# A node whose own disk hung kept its whole log in memory

Its fix and its first test are [superseded](slow-disks-stopped-a-cluster.md): such a disk is now given no more, and doesn't fail.

**How it showed.** In a cluster of three, one node's disk hardly wrote any more while a room on it played on. After 1,500 turns of 1 MB the
node had 1,538 MB, against 25 MB on the others.

**The cause.** The log commits on the other two disks, so nothing waited for the node's own, and the store's queue had no bound. Without the
directory, the log's leader also kept every batch for that disk, since it could write off only the other replicas.

**The fix.** A disk with over 256 MB waiting counts as failed. The store drops all later batches, and the node drains, as after any failed
write. The leader writes its own disk off like any other.

**The tests.** `a_disk_that_hangs_fails_before_its_backlog_fills_the_memory` in the store, and
`no_batch_is_kept_for_the_writers_own_disk_once_that_is_written_off` in core.

**What was turned down.** Holding turns back until the disk has caught up would stop the node's actors for one bad disk of three.

**What it costs.** A disk that is only slow, and falls 256 MB behind the other two, takes its node out of use until it is restarted.

**Second reading.** Read only. No batch that follows a dropped one is written or reported as synced, so the bound loses nothing.
