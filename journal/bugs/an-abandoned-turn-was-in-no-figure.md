# An abandoned turn was in no figure

**Found by** the tester of plain use, a model; field-8.

**How it showed.** A turn spun for 14 s and its ask failed, but no metric counted it, and `decant top` lacked its handler.

**The cause.** Only a turn's end counted it.

**The fix.** The watchdog counts a call when it abandons it, as a failure with the time that it has watched. That thread counts nothing afterwards.

**What is left.** The actor's own share of a core in `decant top` still lacks that time.

**The tests.** `an_abandoned_turn_is_counted_as_a_failure`, and the tester's `hung_turn`.
