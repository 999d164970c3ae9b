# A salvage named a tenth of the actors that lost turns

**How it showed.** A tester of the operator's tools killed or paused the node that coordinated a salvage, half-way. The command went on with the next one, and exited with 0. Of 1,017 actors that had lost a turn,
832 were in no range that it printed.

**The cause.** A coordinator reports on the shards that the dead node still owns, and the command kept only the last report.

**The fix.** It keeps every report that adds something: a range, an earlier time, or a range of which nothing is left. And a coordinator hands nothing out until its report has been asked for, or a second has passed, so that a
salvage whose command is interrupted still ends. If the reports come to less than the dead node had all the same, and some node has stopped answering, the command exits with 1 and names the log that has the rest.

**What failed.** The first fix was only in the command. In the tester's case it then rightly said that its list was short, but it was short: most shards had been handed out within the 200 ms between two questions.

**The tests** are those of `Reports` in `cli/src/commands/salvage.rs`, and the story `a_salvage_hands_no_shard_out_before_the_command_has_heard_of_its_loss`. The tester's cases were run again on real nodes.
