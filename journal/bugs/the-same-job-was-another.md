# The same order for a job counted as another

**Found by** the tester of the operator's tools, a model; tools-3, tools-4 and tools-5.

**How it showed.** A repeated order was refused if its message had a hashed collection, or if 9b4b1d2f had stored it. After a salvage, a job ran twice if another had been cancelled just before it.

**The causes.** Orders were compared by their bytes. A run's id followed from those bytes, and from a count of all cancels.

**The fix.** Bodies are compared as values of the message's type. The id follows from the body's bytes in sorted order, and from the cancels of that name. Names share 65,536 counters, so the state stays bounded.

**The tests.** Both in `crates/testing/tests/kit/jobs.rs`.

**What is left.** After a reset of `decant.jobs/all`, an equal order runs nowhere for up to a day, and counts its actors as done. The actor can't tell that reset from a salvage that has lost it, after which a repeat must not pay twice.
Only the count is wrong, then. A count of its own would change the stored shape of `Progress`, and wasn't tried. See `known_issue_a_job_that_is_ordered_again_after_a_reset_says_that_it_ran_nowhere`.

**The cost.** One added field in that actor's state.
