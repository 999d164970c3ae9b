# One lost index made a salvage drop all later ones, and the log

**Found by** a tester, a model.

**How it showed.** Both copies of a small index in the middle of a chain were lost, and the node crashed. The salvage took about 100 actors back, and about 30 more halted, though the later indexes and the log were whole.

**The cause.** A reading gave up at the first object that it couldn't have, and a salvage took only whole chains.

**The fix.** A salvage reads past the gap. An actor that a later record gives anew has all its turns. Any other stays as before the gap, or as another index has it, and gets none of the log's turns, which might build on the lost place. A range that wasn't whole before the gap counts as held only if an older index has it, so no sleeper vanishes unsaid. The reported time is that before the gap. A living node also [replaces such an index](status-named-no-lost-sleeper.md).

**The test.** `a_salvage_reads_the_later_indexes_and_the_log_past_a_lost_one`, and two tests of gaps in `recovery/state.rs`.

**The cost.** A salvage with a gap keeps a set of the actors stored since, and may read several chains.

**What is left.** A tester of this fix, a model, killed all nodes a moment after some turns. The salvage dropped the turns and deletions that followed an actor's place in an index after the log's start, and only named their range.
A log has no record of its own uploads, and its start lags by 5 s or more once the replicas have forgotten the last checkpoint. So the reading takes those actors to be in doubt, and then has them from the newest index alone.
The log should be read from the newest stored checkpoint that it has. That was not tried: it needs a second reading of the log, and a check of that checkpoint's packs.
`known_issue_a_salvage_keeps_the_turns_that_follow_an_index_after_the_start_of_the_log` shows it.
