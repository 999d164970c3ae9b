# `directory recover` believed a node that had died with etcd, and lost an acknowledged turn

**How it showed.** A tester of the operator's tools cut all nodes but one from etcd. That one claimed an actor and acknowledged a write, and within a second it lost power together with etcd. It came back, and the command succeeded without a flag. The actor then
answered nothing, with no problem in any status. After a restart of the move's source it lacked the write.

**The causes.** A running node saves only the directory's count, and that up to a second late. So its disk can't show that it has acted on a later transaction, but the command counted it as remembering. And a source that had handed its shard on
waited for the record to show the claim, which the recovered one never would.

**The fix.** A node whose last run ended while it used the directory counts as having forgotten. The command stops, and `--without` says what the operator accepts. Saving each count before acting on it would put a sync into every move's pause, and could only make the
command refuse too.

A source that sees its target dead and its own record unchanged takes the shard back. Its actors are interrupted as after a salvage, so their clients hear that turns may be lost.

**The tests.** `and_so_must_one_that_died_with_etcd_and_has_come_back` in `e2e/tests/operator/recovery.rs`, `only_a_run_that_has_outlived_the_directory_vouches_for_its_last_second`, and the story
`a_source_goes_on_if_the_directory_was_lost_with_the_only_node_that_knew_of_the_claim`, which failed before.

**What is left.** With `--without` that write is lost, as the runbook says.

**The cost.** If all nodes have died with etcd, each must be named.
