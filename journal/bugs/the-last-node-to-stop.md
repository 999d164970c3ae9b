# Stopping all nodes one after the other rewound the last one's actors

**How it showed.** Four nodes were stopped in turn, as `systemctl stop` does it, while players played. With the next release started, 18 of 30 real-time actors lacked answered turns, and 13 of 30 replayed ones
waited for the old build. A tester of the operator's tools found that on real nodes.

**The cause.** A node saved all its actors only once it had been told to stop itself. By then the last one's log had no replica left, and could commit nothing.

**The fix.** A node that is about to stop without a drain tells the writers whose replicas it keeps. A writer saves every turn for as long as its log can't commit without such nodes. Doing so whenever a
log lacks a replica was rejected: any crash in a cluster of three would then slow every real-time actor.

**The second reader** found that an actor still counted as saved once that had ended, so a later clean stop of all nodes left 9 of them waiting. Each visit now clears that.

**The tests.** `a_node_that_has_saved_all_for_a_while_does_so_again_when_it_stops`, `no_match_goes_back_if_all_nodes_are_stopped_one_after_the_other`, and `a_match_runs_ahead_again_once_its_log_has_replicas_that_stay`.

**The cost.** One more message in the peer protocol's new version. While a log rests on a stopping node, its real-time actors answer only after the commit, and its replayed ones are saved after each turn.
