# Small states were replayed, and ran all of replay's risks for nothing

**How it showed.** In three ways, each with a state of a few bytes. A handler asked an environment variable what a goal is worth, and a roll that changed
the variable changed all 400 acknowledged scores. A turn that left a state which can't be saved was acknowledged, and its actor halted later. And when the last two
nodes of a build died together, their actors waited for that build.

**The cause.** A replayed turn's state is never written, so nothing checks it, and only running the handler again gives it back. That is the price of not saving a large
state. A kind that set `REPLAY` paid it at every size, though [a save of a few kilobytes costs too little to see](../saved-or-replayed.md#what-it-costs).

**The fix.** `REPLAY` takes effect once the saved state has `Actor::REPLAY_FROM_BYTES`, 64 KB by default. Until then the actor is saved after each turn like any other. It is
measured again at each snapshot, so it goes back to being saved if it has shrunk. The log needed nothing new, since a node that is alone in its build already changes between the two.

**What was dropped.** Logging a digest of a small state would cost the same save, and could only halt an actor that a saved state lets go on. A check after every turn of a large
state was tried before: 300 turns of a guild took 10 s in place of 0.01 s. Having every move export the state was tried too. It keeps a large state's past through a move, though
not through a crash. But a leaderboard of 250 MB then didn't drain in 30 s on a busy machine, where it did without.

**The tests.** `a_handler_that_reads_a_setting_keeps_the_past_of_a_small_state_through_a_move` and `…_through_a_crash` in the test kit,
`a_replayed_kind_acknowledges_no_turn_whose_small_state_cannot_be_saved` on a real process, and the story
`a_small_replayed_actor_goes_on_if_the_last_two_nodes_of_its_build_die_together`. Every third seed of the simulator has a limit that its states cross in both directions.
The replayed kinds of the other tests, of the audit and of the lab have small states that stand for large ones, so they set the limit to 0 and go on testing replay.
The first case, with its environment variable, holds unchanged.

**What it costs.** A busy actor of under 64 KB now pays for saves, which waiting messages share. At the measured 8 µs for each kilobyte of small records, that is up to half a
millisecond a save. The turn that takes a state past the limit logs all that it has added. No format changed.

**What is left.** For a state of 64 KB or more, the first two [were mended later](a-replay-was-not-checked.md). The third is a known issue.

**Second reading.** An actor with unsaved turns stays replayed, and the change from replay to saving logs a whole state, so no delta meets another base. The later fix for twins asks for a snapshot that only the next
visit makes, so that visit is still replayed, which harms nobody. I found no fault in either. A replay on a state that was migrated anew [was another bug](migrate-ran-again.md).
