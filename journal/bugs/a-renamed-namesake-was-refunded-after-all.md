# A namesake that got a name of its own was refunded after all

**Found by** a tester of the fixes, a model; mended-turns-5.

**How it showed.** A letter was parked as [another type's](a-letter-came-back-to-a-namesake.md). The next release renamed that type, the letter was tried again, and the wrong handler ran.

**The cause.** Only the receiver's list says which type a letter is, and it no longer had the name. I had taken that for rare, but it is the natural way to mend such a game.

**The fix.** A letter that was once known to be another type's is tried again only by an operator's order.

**The test.** `nor_does_it_reach_the_other_once_its_receiver_has_dropped_the_name` in `kit/namesakes.rs`.

**What is left.** A letter that first comes back under the new release still goes by its name.
