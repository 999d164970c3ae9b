# After a salvage a job can wait for ever, or count an actor twice

**This is open. Found by** a tester, a model, who tested [the account of a job's parts](a-job-missed-actors.md).

**How it showed.**

1. In 4 of 26 salvages in a run, the job stayed at a few actors "yet to answer", and `decant job start` hung. A cancel ends the job, but leaves those parts. It says that the actors still get the message, which they may not.
2. In 4 of 13, the jobs' actor was lost too, and the salvage came after `session_timeout`. The lost parts neither began again nor failed, so 175 sound actors were missed, and a cancel stayed "stopping". `decant parked retry --all` or `discard --all` frees the job.
3. A job counted 5,018 of 5,000 actors as done after a salvage. After a reset of the jobs' actor and the same order, it counted 8,000 as done and 8,000 as left out, of 8,000.

**Causes.**

1. A salvage can lose an ask that its receiver had taken, or its answer. The part waits for it, and counts as sound since it answers the roll.
2. A `begin` or a `report` is parked as a letter that may have run, and each roll call is parked behind it.
3. A part reports what is new since its last report. One that is taken back, or begun again, reports some actors twice.

**What could mend it.** None of these was built.

1. A part would keep the addresses that owe it an answer, and ask them again after a salvage, while [they still know the id](a-job-missed-actors.md). A time limit is simpler, but would count a halted actor as failed though it still gets the message.
2. The letters between a job's own actors would not be parked, once each of them may run twice. A report may not, as the third case shows.
3. A report would carry a part's totals, with the number of its try.

**The tests.** `known_issue_a_job_ends_though_answers_to_its_parts_are_lost` and `known_issue_a_job_that_is_ordered_again_after_a_reset_counts_each_actor_once`. The test kit has no salvage, so the first discards parked answers. The second case has no test.
