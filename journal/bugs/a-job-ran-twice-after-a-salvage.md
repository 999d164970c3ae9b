# After a salvage, a job ran twice

**Found by** the tester of the operator's tools, a model; operator-3.

**How it showed.** All actors on the unharmed nodes got a run's message twice.

**Cause.** The actor that keeps the jobs went back to before the run, and began it again.

**Fix.** A run's id follows from the last one's, so a repeated run has the same. Its receivers [know that id](a-keyed-call-ran-twice-after-a-salvage.md), and those that went back too get the message again, as they should.

**Test.** `neither_a_job_nor_a_call_with_a_key_runs_again_at_an_actor_that_lost_nothing`.

**What is left.** A salvage in the middle of a run can [lose parts of it](a-job-never-ran-again-after-a-salvage.md), and reports can count twice. A salvage that comes over a day later repeats the run.

**The fix missed an order that was itself lost,** as found by a tester of the fix, a model; mended-store-7. Its first id was random, and now follows from the order and the number of cancellations: `an_order_for_a_job_that_was_lost_may_be_repeated_and_one_that_was_cancelled_is_new`.
