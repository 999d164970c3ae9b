# An import never ended if one line's actor had a lost object

**Found by** a tester, a model.

**How it showed.** It took the first batch, 724 of 2,999 good lines, and then tried for ever without a word.

**The cause.** `StillStopped` didn't count as a line's outcome. The tries used the order up, and an expired order was always renewed.

**The fix.** Such a line is refused and named. An order is renewed only if one slow try has used it up, so no other lasting refusal can loop either.

**The test.** `an_import_names_the_line_of_an_actor_whose_object_is_missing_and_takes_the_others`.

**The cost.** None.
