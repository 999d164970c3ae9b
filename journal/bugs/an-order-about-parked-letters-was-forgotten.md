# An order about parked letters was forgotten in a crash

**How it showed.** A tester of the operator's tools read it in the code, and a story then showed it. `decant parked return` and `discard` are answered after one visit, but the letters in line are each tried first, which
can take many. The order was only in memory. After a crash or a move the rest stayed parked, and those that were to be discarded later went back or ran.

**The fix.** The order is logged, and is part of the actor's runtime state. **The test** is the story `an_order_about_many_parked_letters_outlasts_a_crash`.

**What it costs.** A new sort of entry in the log.
