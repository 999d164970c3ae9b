# A salvage preferred a checkpoint from before a drain to a whole replica

**How it showed.** A node was drained and uncordoned, and got actors. Within seconds it and one of its replicas lost their disks. The third replica had every turn, but `decant salvage` went on from the
object store: 9 of 12 actors started empty, and 3 went back. A tester of the operator's tools found that on real nodes.

**The cause.** A salvage takes an index that is newer than the last one that the log names. A reopened log names none until its first checkpoint, so those from before it was closed counted as newer.

**The fix.** A reopened log begins with the number of its next checkpoint, and only indexes from that one on count. If nothing of the log is left, an older index is still tried, as the last resort.

**The test.** `a_salvage_prefers_a_reopened_log_to_a_checkpoint_from_before_it_was_closed`.

**The cost.** One more kind of record, in the log's new format.

**The second reader** ran twelve rounds of reopened logs with kills, wiped disks and backups, and it held. The story at first passed without the fix, since its node cut a checkpoint at once.
