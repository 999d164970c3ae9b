# A halted actor kept the letter that was to be discarded

**How it showed.** A tester of the operator's tools read it in the code. `decant parked discard` or `return` without `--id` succeeded at a halted actor, and left its letters in line. When the
actor went on they were tried again, and a newer build would run them.

**The cause.** The order ended at once only the inputs in no line. A letter in line was left to the actor's next turns, which try it first, and a halted actor has none.

**The fix.** The order ends at once each input that has had its try, in line or not. Only those that were held up behind it are spared, as the documents say.

**The tests** are `an_order_reaches_the_parked_letter_of_a_halted_actor_and_spares_the_one_behind_it` in the simulator, and one of `Parking`.
