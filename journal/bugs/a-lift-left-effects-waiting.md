# After a lift, an actor's effects still waited behind the one that had hung

**How it showed.** By reading, and then in a test. An effect blocked its thread once, as a call without a timeout does, and was quarantined. An operator lifted
that. Status then had no problem, but neither that effect nor any later one of that actor and name ever ran, until the actor moved.

**Cause.** An actor's effects of one name take their steps in turn, which was new. The abandoned thread kept its turn for ever. And a lift started effects
again only if one had been held back.

**Fix.** The watchdog takes the turn from the thread that it abandons, and keeps it. The next effect that is started gives it back, since none is started while the
quarantine holds. So does the step itself, if it ends after all. A lift now has the actor start all its unfinished effects again.

Giving the turn back at once was rejected. A player could queue hundreds of effects at one actor, and each would hang in its turn.

**Test.** `a_lift_runs_the_effect_that_hung_and_those_that_waited_behind_it`, in `attacks/hung_turns.rs`, failed with "an effect hasn't run".

**Cost.** One more lock for each start of an effect. Those that waited run twice after a lift, with their keys, and their results count once.

**Second reading.** "None is started while the quarantine holds" was untrue of an effect that runs again after a panic. Each such try gave the turn back, and the next effect in line hung too,
whatever quarantine or bar there was. `effects_that_run_again_let_none_of_those_hang_that_wait_behind_a_hung_one` failed with "2 effects have hung". Now only a start by the protocol gives
the turn back. One that was already on its way to a commit still does, which costs one more hang; that is by reading.
