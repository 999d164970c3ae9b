# A node that was "safe to switch off" took actors and replicas again

**How it showed.** Five nodes of eight were drained, and then stalled for 4 s. They came back active, with their full shares. When they were
removed, as the runbook allows, 190 of 800 actors lost an acknowledged write.

**Cause.** Peers give up a drained node like any other. It restarts itself, and its cordon was only in memory.

**Fix.** The cordon is handed on to the next run in the same process, also when the watchdog restarts it. A cordoned node whose event loop fails
restarts itself too, since a supervisor would bring it back active. A drain for sickness or for a wrong store is not handed on.

Starting the new run cordoned was not enough. It was listed as active until it had written its standing, and then as draining for as long as a
load balancer is given to notice. Both can be chosen as a replica. So the write that joins now carries the standing, and no notice is given.

`decant drain A B` stopped looking at A once that was safe. It now asks all its nodes again before it exits with 0, and `decant roll` does so
before it runs its command.

A process that was killed, or whose machine rebooted, still came back active at first. A node can't tell a supervisor's start from that of an operator who
wants it back, so the supervisor now says so, with `--supervised`, as each file in `deploy/` does. Such a node notes an operator's order in its data folder before it
answers, and starts cordoned until `decant uncordon`. The drain that SIGTERM orders isn't noted, so a plain restart brings a node back. `decant roll` uncordons each
node that returns in a new process. Keeping the order for all nodes was rejected: to drain, kill and start a node by hand is the documented way to roll it.

**What stays.** A supervisor must be set up with the flag. A disk that takes no write for 2 s doesn't hold the drain up, and then lacks the note.

**Tests.** `e2e/tests/cluster/cordons.rs`; `a_roll_brings_back_supervised_nodes_though_they_keep_its_cordon`;
 `a_drain_of_two_fails_if_the_first_has_come_back_by_the_time_the_second_is_safe`; and the story
`a_drained_node_that_restarts_itself_is_given_nothing_until_it_is_uncordoned`. In plans with pauses, the simulator now stalls half of the nodes
that say they are safe, and demands that they hold nothing until they are switched off.

**Cost.** None on the path of messages. An operator who counted on a stall to bring a node back must uncordon it, and so must one who drains a supervised
node and then reboots it.

**Second reading.** Every way out of the process was read, and so were a restart in mid-drain, an uncordon before the join, and an order to a node that already
drains by itself. The tests in `cordons.rs` were run. Nothing new was found but an alarm that could [kill a run after its
restart](one-message-ended-node-after-node.md).
`--supervised` was read only, with a hung disk, a roll and a restart by the node itself in mind. If the new run restarts itself before the roll has seen it, the roll times out and leaves it cordoned, which is safe.
The runbook's steps that drain a node and start it again didn't say to uncordon it, and now do.
