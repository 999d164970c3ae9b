# One failed read at a node's start erased its log

**How it showed.** Three nodes lost power, and at their first start the disks refused a sync. At the second start the disks were sound, the
log's files were gone, and status advised a salvage. After that, 100 of 100 actors lacked an acknowledged turn.

**The cause.** The scan took a file that it couldn't sync or read for an empty one. Nothing then needed that file, or the later batches of
its replicas, so the writer deleted or reused them at once. Its first frame made the marks of damage permanent, and a new disk id too.

**The fix.** If the disk refuses any file, the store changes nothing in the folder for that run. It reports a failed disk, so the node
drains, and it serves what it could read. The inventory says `unread`, and so does the answer to a seal. A coordinator counts such a replica
as one that hasn't answered, and not as lost: status names the disk, and a salvage is neither advised nor carried out while that node runs.

**The tests.** `a_file_that_the_disk_refuses_at_one_start_costs_nothing_at_the_next` in the store puts `/dev/null`, which can't be synced,
in the place of a file. The story `a_recovery_waits_for_disks_that_refused_a_read_at_their_start` has the coordinator's side, and the
seeds draw `UnreadDisk`. The mutant is `bug-unread-disk-is-believed`.

**What was turned down.** Counting the disk as damaged for one run is simpler. But two such disks would still have status advise a salvage,
and one would use up the one bad disk that a log may have, though it has lost nothing.

**What it costs.** If all three replicas of a log have restarted and one has a sector that stays bad, the recovery now waits until an
operator moves that file aside or empties the disk. It went on by itself before. The peer protocol has a new version.

**Second reading.** The store's start and the seal were read, and nothing was found. 150 dense storms with unread disks among losses of power and
lost disks broke no promise.
