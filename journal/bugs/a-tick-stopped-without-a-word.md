# A tick that a build couldn't read stopped without a word

**Found by** the tester of states, a model; state-11.

**How it showed.** A release added a field to a tick that skips, and was rolled back. The clock stood still, and neither status nor `decant parked` said so.

**The cause.** Every failure of such a tick counted as a missed firing, though only a panic is logged.

**The fix.** The first firing that the build can't read is parked, and the later ones count as missed. So each period still counts once.

**A trap.** What becomes of a failed input is worked out again from the log. An older log has such failures that parked nothing, and parking them now would shift the ids that its later entries name.
So the failure is marked before it is logged, and only a marked one is parked.

**The test.** `a_tick_that_skips_is_parked_once_if_a_build_cannot_read_it_…` in `kit/runtime.rs`.
