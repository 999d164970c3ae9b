# A backup could have a shard as its source had left it

**How it showed.** The simulator found it, in seed 28 of `logs_that_were_trimmed_without_the_directory_…`, once version 21 had changed the size of some messages. A backup had a letter's turn without its sender's.

**The cause.** A move's target had opened the shard, run turns, and died before the move was settled. The source still held the shard, and claimed it in its cut. A cut named only live members, so nothing showed that a higher claim was missing.
`decant backup` refuses while it sees a dead node. But it looks once, before the cuts, so a node that joins, takes a shard and dies in between gets past that. It was not shown on real processes.

**The fix.** A cut names dead members too, until they are recovered. No such member gives a cut, so the attempt fails, and the command tries again.

**The test.** `no_backup_has_a_shard_as_its_source_left_it_though_its_dead_target_has_run_it`. The fix changes no format.
