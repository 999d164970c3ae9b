# After a salvage, a repeating job never ran again

**Found by** the tester of the operator's tools, a model; upkeep-7.

**How it showed.** A run stayed under way for good, and status was well.

**Cause.** Its lost parts never reported, and a run doesn't begin while the last one sends.

**Fix.** When the next run is due, or the jobs are listed, the parts are asked in turn. If none still sends, the run counts as failed, with that reason, and the next begins.

**Test.** `a_job_whose_part_is_lost_says_so_and_has_its_next_run`.

**Not chosen.** Beginning the lost parts again could repeat the message, since its receivers remember it for a day at most.
