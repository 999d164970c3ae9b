# A view showed a migrated state that was never saved

**Found by** the tester of states, a model; state-3.

**How it showed.** A `migrate` drew a pet, and a player watched through a roll without sending anything. After a second move the hero had another pet.

**The cause.** Only a turn logged a migrated state. A showing read the instance all the same, and a move or a rest then dropped it.

**The fix.** A showing first logs such a state, and so its patches wait for that commit.

**What stays.** A refusal by `admit` changes nothing and logs nothing, so its words can quote a migrated state that isn't kept.

**The test.** `a_state_that_a_view_has_shown_is_never_migrated_anew` in `kit/releases.rs`.

**The cost.** A watched actor can't be rolled back once it has reached a release that migrates it, even if it has had no turn there.
