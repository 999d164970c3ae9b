# A query showed a real-time actor as it was before its last save

**Found by** a tester, a model; studio-3.

**How it showed.** A turn changed the tags, and the next took 3 s. Two seconds later a query had the old tags, though a kill showed that the new ones were saved.

**The cause.** The host logged its fallback without a label, and only the end of a visit reported one.

**The fix.** Unsaved turns carry their label, and the index takes it with the fallback's last entry. After a crash, an actor whose image ends with a fallback stays in doubt until it has saved that, so no answer goes back.

**The test.** `a_query_shows_the_save_that_a_slow_turn_has_left_to_the_host_even_after_a_crash`.

**The cost.** One small allocation for each visit of a real-time actor whose tags have changed since its save.
