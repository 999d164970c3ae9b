# After a step of the cluster's clock, a call with a key ran twice

*Both fixes are replaced by [a steady time that outlasts a stop](../time-is-chosen-once.md).*

**Found by** the tester who kept a cluster as its operator, a model; keeper-2.

**How it showed.** A payment was answered, and `decant set-clock` stepped the clock by 26 hours. The payment's repeat, 4 s later, paid again.

**The cause.** The step made the desk's sweep due, which dropped all that was a day old by the new time.

**The fix.** Receipts age only in hours that were swept on time, within a minute. One is dropped after 25 of those, since a step within an hour doesn't show.

**What was turned down.** To drop nothing for a day after a late sweep. A cluster that is stopped each night would then never drop anything.

**The test.** `no_step_of_the_clock_takes_from_the_day_for_which_a_receipt_is_kept`.

**What is left.** The mark that an actor keeps of a call, in case a salvage takes its desk back, still ages by the clock.

**The cost.** An answer is kept for 25 to 26 hours, an hour longer than before, and longer still by any time in which the cluster is down. The receipts of an earlier version stay for 26 hours after the upgrade. A desk has two added fields.

## Several small steps

**Found by** a tester of that fix, a model; again-core-2.

**How it showed.** Steps of under an hour each, between two sweeps, took their sum from the day. At first only the manual was corrected.

**The cause.** A step that passes no sweep leaves the next one on time, so the desk couldn't see it.

**The fix.** A turn is also told the [steady time](a-waiting-join-stayed-young.md#clients-are-told-a-clock-without-steps), which takes no steps. Only Decant's own actors can read it. An hour counts only if it has passed by that too.

**What was turned down.** To sweep each minute would wake every desk sixty times as often, and smaller steps would still add up. An effect could read the steady time, but a player who is over its limits can start none.

**The test.** `many_small_steps_of_the_clock_take_nothing_from_that_day_either`. No run on real nodes has waited out a day.

**What is left.** The steady time begins anew after a stop of all nodes. So a step can still hide in an hour that has such a stop too. The spare hour covers one of those in a day.

**The cost.** An hour with a step of over a minute doesn't count at all, so answers are kept that much longer. A desk has one more added field.
