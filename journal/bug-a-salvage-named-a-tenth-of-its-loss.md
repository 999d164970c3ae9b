# A salvage named a tenth of the actors that lost turns

**How it showed.** A tester of the operator's tools killed or paused the node that coordinated a salvage, half-way. The command went on with the next one, and exited with 0. Of 1,017 actors that had lost a turn,
832 were in no range that it printed.

**The cause.** A coordinator reports on the shards that the dead node still owns, and the command kept only the last report.

**The fix.** It keeps every report that adds something: a range, an earlier time, or a range of which nothing is left. A coordinator can also die in the 200 ms before it is asked. So if the reports come to less than the dead
node had, and some node has stopped answering, the command exits with 1 and names the log that has the rest.

**What was rejected.** Having a coordinator hand nothing out until its report was fetched would stop a salvage whose command is interrupted, and the answer could still be lost.

**The tests** are those of `Reports` in `cli/src/commands/salvage.rs`. The tester's cases were run again on real nodes.
