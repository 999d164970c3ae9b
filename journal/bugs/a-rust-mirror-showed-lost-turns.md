# A Rust mirror could show lost turns after a rewind

**Found by** a tester, a model, as a lead.

**How it showed.** Only in a test: a view that the game had yet to take stayed in its `Mirror` after `next_push` had reported the rewind of its turns.

**Cause.** The mirror and the pushes are read apart, and the mirror heard nothing of a rewind.

**Fix.** A rewind drops the view that waits, and asks for a whole one. It can't just wait for the new owner's, which may have come before the rewind.

**Test.** `a_view_that_nobody_has_taken_is_dropped_with_its_turns_in_a_rewind`.

**Cost.** At most one more whole view for each rewind.
