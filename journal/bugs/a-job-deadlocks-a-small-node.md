# A job deadlocks a small node that has many sleepers

*This is still open.*

**Found by** a tester, a model.

**How it showed.** One node of 32 MiB, the least that is allowed, had 70,000 sleepers with timers. A job stood still after 15,993 of them. Then players and `job list` got no answer, and the process grew to 100 MB. With 20,000 sleepers the job ended, and at 64 MiB it kept going.

**The cause,** as read from the code. The job's 64 parts fill the twelfth that is left for awake actors, and their receivers wait for room. Parts tick each second, so they are never paged out. Every 10 s each forgets its window and sends 16 more letters.

**The fix.** None was tried. The receivers of letters need a part beyond the budget, as [the design](../lasting-memory.md#still-to-build) says, and a part must send no more while its letters wait.

**The test.** `known_issue_writers_that_tick_and_fill_the_budget_…` in `scenes/budget.rs`. The simulator has no jobs, so an actor with a timer stands for the parts.
