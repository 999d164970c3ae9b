# A cancel said that nobody had the job's message

**Found by** the tester of the operator's tools, a model, as a lead.

**How it showed.** `decant job cancel`, right after a start, printed "under way, 0 done. It is cancelled." In two runs 22,176 and 25,629 of 30,000 actors then had the message. An operator who believed the count would send the gift again.

**Cause.** A run's 64 parts report once a second, and hear of a cancel only in the answer to a report. So the count lacks up to a second before the cancel, and all that follows it. Only the API's comment said that a cancel takes a second.

**Fix.** No actor got a run twice, and no promise says that a cancel stops one at once. So only the claim is mended: for a run that is under way the command says that its count isn't final, and so does `patterns.md`.

**Test.** `a_cancel_gives_a_count_as_final_only_if_no_run_is_under_way`.

**What is left.** Nothing tells how many actors a cancelled run has reached, and the JSON has the same stale counts. For a true count the job would have to stay until all its letters are answered, which a halted actor can put off for good.
