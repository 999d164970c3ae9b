# A stop of all nodes took a real-time actor back

**Found by** the reader of the known issues, a model; known-9.

**How it showed.** All nodes got SIGTERM while a real-time actor was in a turn of 4.5 s. They exited with 0, and the actor went from 11 back to 1.

**The cause.** A node waited only 3 s for its workers' saves, though a turn may take 5. With `--dev` it waited 5 s, and then exited with 0 too.

**The fix.** Both wait until `stop_within_ms` is over, and then exit with 1.

**The test.** `no_match_goes_back_if_it_is_in_a_long_turn_when_all_nodes_stop` fails without the fix. No test makes a save of `--dev` take that long.

**The cost.** A stop takes as long as the longest turn.
