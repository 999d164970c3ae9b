# The same order for a job counted as another

**Found by** the tester of the operator's tools, a model; tools-3, tools-4 and tools-5.

**How it showed.** A repeated order was refused if its message had a hashed collection, or if 9b4b1d2f had stored it. After a salvage, a job ran twice if another had been cancelled just before it.

**The causes.** Orders were compared by their bytes. A run's id followed from those bytes, and from a count of all cancels.

**The fix.** Bodies are compared as values of the message's type. The id follows from the body's bytes in sorted order, and from the cancels of that name. Names share 65,536 counters, so the state stays bounded.

**The tests.** Both in `crates/testing/tests/kit/jobs.rs`.

**What is left.** After a reset of `decant.jobs/all`, an equal order runs nowhere for up to a day, and counts its actors as done. The actor can't tell that reset from a salvage that has lost it, after which a repeat must not pay twice.
Only the count is wrong, then. A count of its own would change the stored shape of `Progress`, and wasn't tried. See `known_issue_a_job_that_is_ordered_again_after_a_reset_says_that_it_ran_nowhere`.

**The cost.** One added field in that actor's state.

## What was left of tools-4

**The fix.** Actors that have had a run are counted apart, and `decant job` says so. They are still left out. A reset is the remedy for a lost state of the jobs' actor, and a game that orders its jobs again after that must not pay twice.

Reading the id's parts found three ways in which another order passed for a repeat after a reset or a salvage. The kind was no part of it. Sorted bytes made `{gems: 1, coins: 2}` equal to `{gems: 2, coins: 1}`.
And a schedule that was ordered again began with the ids of its first runs, so an hourly job left everybody out for as many hours as it had run that day. The id now has the kind, a digest of the body's structure, and the time of the first run.

**The tests.** `a_job_that_is_ordered_again_after_a_reset_says_that_it_ran_nowhere`, and the last two of `kit/jobs.rs`.

**What is left.** A list can't be told from a set in those bytes, so two orders that differ only in the order of a list have one id. The count says so.

**The cost.** One added field in a job's progress. An order that a salvage loses just after the upgrade to this version has other ids when it is repeated.
