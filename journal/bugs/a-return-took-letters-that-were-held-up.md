# `parked return` sent back letters that were only held up

**Found by** a tester, a model, by reading.

**How it showed.** A unit test showed it. A letter that waited behind one that may have run went back at once, without a try.

**The cause.** The order ended the wait of the oldest letter in any line, passing over those that may have run.

**The fix.** It ends only the wait of a letter that is first in its line.

**The test.** `an_order_to_return_spares_a_letter_behind_one_that_may_have_run`.

**The cost.** None.
