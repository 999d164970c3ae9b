# After a step of the cluster's clock, a call with a key ran twice

**Found by** the tester who kept a cluster as its operator, a model; keeper-2.

**How it showed.** A payment was answered, and `decant set-clock` stepped the clock by 26 hours. The payment's repeat, 4 s later, paid again.

**The cause.** The step made the desk's sweep due, which dropped all that was a day old by the new time.

**The fix.** Receipts age only in hours that were swept on time, within a minute. One is dropped after 25 of those, since a step within an hour doesn't show.

**What was turned down.** To drop nothing for a day after a late sweep. A cluster that is stopped each night would then never drop anything.

**The test.** `no_step_of_the_clock_takes_from_the_day_for_which_a_receipt_is_kept`.

**What is left.** Several steps of under an hour within one day can still shorten that day. And the mark that an actor keeps of a call, in case a salvage takes its desk back, still ages by the clock.

**The cost.** An answer is kept for 25 to 26 hours, an hour longer than before, and longer still by any time in which the cluster is down. The receipts of an earlier version stay for 26 hours after the upgrade. A desk has two added fields.
