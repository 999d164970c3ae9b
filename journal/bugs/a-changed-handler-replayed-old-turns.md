# A changed handler replayed the turns of the old one

**How it showed.** A release made a replayed kind's goal worth two points, changed no type, and kept `Game::new(1)`. After a plain roll,
148 of 400 scores had 8 or 10 points where 5 had been acknowledged. Status named no problem.

**The cause.** Builds were told apart only by the number in `Game::new`. With the same number a move sent turns in place of a state,
and the target ran them with its own handlers. A replay notices other outputs, but not another state.

**The fix.** A node hashes its own program at its start, with the game's version and its actors' types, into a `BuildId`. That is in its
`Identity` and in each turn that is logged for a replay. A move to another build exports the state, a recovery prefers the dead node's
build, and an actor with another build's turns waits for it. The types tell apart the games of one program, as in the test kit.
`--dev` goes by the version alone, since it is built all day.

**The tests.** `a_changed_handler_replays_no_turn_though_the_version_was_not_raised` in the test kit, and
`a_program_that_was_built_anew_replays_no_turn_of_the_old_one` on real processes. Every other seed of the simulator now makes its
releases without raising the version, and its judge already refuses a replay by another build.

**What failed on the way.** The case that first showed it runs one program, whose handler asks an environment variable what a goal is
worth. No hash of a program sees that. Such a handler isn't deterministic, and `Actor::REPLAY` now says so. Libraries that a program
loads aren't hashed either.

**What it costs.** Eight more bytes for each replayed turn, a new format of the log, and one read of the program at each start. A crash of
all nodes of a build, followed by a rebuilt program, now leaves replayed actors waiting until that build returns or an operator runs
`decant actor accept-replay`. So does a restore by another build.

**Second reading.** The first case was played with the changed handler in a program that has one more byte, and all 400 scores kept their 5 points.
With the very same program for both releases all 400 had 10, so the case still sees the fault, and only the hash keeps it away. Its load and its
demand are unchanged. Every use of the game's version was read, and none decides on a replay. A handler that reads its environment was dealt with
later, [for small states](small-states-were-replayed.md) and [for large ones](a-replay-was-not-checked.md).
