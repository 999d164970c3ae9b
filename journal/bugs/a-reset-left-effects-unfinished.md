# A reset left a halted actor's effects unfinished

**How it showed.** A tester of the core saw it by reading, and a test then showed it. An effect ended while its actor was halted, and an operator reset the actor. The effect stayed on
its books until the next move, so the actor couldn't sleep.

**The cause.** A halted actor drops its effects' results. `resume` starts those effects again, but `reset` and `delete` didn't, though an ended actor's effects still count.

**The fix.** Any remedy that ends a halt sends the actor's effects and letters again (`actor/visit.rs`).

**The test.** `an_effect_that_ended_while_its_actor_was_halted_is_finished_after_a_reset`, in `operator/actors.rs`.

**The cost.** Those effects run once more, with the same key, as after a move.
