# A drain that waited for a backup blamed its moves, or another node's links

**How it showed.** Seed 9600278, in a sweep by the simulator's second reader. A backup stood still for 14 s, and six drains waited for it, as they must. One raised the alarm of a standstill, and sent the operator to its moves.

**Fix.** A drain that has no shards left, and whose log a backup still needs, says so. The judge no longer calls that alarm false.

**Again.** In seed 13019509 the status was read just after such a backup had been given up. The drain still counted as standing still, and blamed its moves. The end of that wait now counts as progress.

**Test.** `a_drain_that_waits_for_a_backup_says_so`, which failed before each fix. A node that had no shards at the cut, and only keeps another's log, still names just that writer.
