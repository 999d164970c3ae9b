# A cancel counted nobody, though nearly all had the message

**Found by** a tester, a model; suspects-8, K102.

**How it showed.** `job cancel --json`, 0.3 s into a run, said `sent: 0, done: 0`. 29,613 of 30,000 players had the message.

**Cause.** The cancel forgot the job at once, and its parts ended without a last report.

**Fix.** A part that hears of the cancel stops sending, and stays for its answers. The job is listed as stopping meanwhile, and the cancel is answered when all parts have ended. Its name is free at once.
A halted actor could put that off for good, so the answer comes after 9 to 12 s in any case, and the command then says that the counts aren't final.

**Test.** `a_cancel_counts_exactly_the_actors_that_have_the_message`.

**Cost.** The cancel of a run takes about a second. It takes cluster version 21; before that the counts are as stale as they were, and marked so.
