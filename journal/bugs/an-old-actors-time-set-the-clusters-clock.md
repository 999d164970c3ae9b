# After the upgrade, one machine's former clock set the cluster's

**Found by** the tester of the operator's tools, a model; operator-1.

**How it showed.** Under 0.1.0, one node ran for ten seconds with its clock a day ahead. After the upgrade every actor was a day ahead, and 100 of 100 timers for an hour fired at once.

**The cause.** In 0.1.0 a wrong time stayed with the actors that had seen it. Today's clock goes on from the latest time of any actor, which is right only for times that it has itself given out.

**The fix.** No time of format 8 is witnessed, neither an actor's nor that in a sleeper's row. Before its first turn, such an actor is compared with the cluster's clock. If it is far ahead, it is set back, with
its timers and deadlines, and that is logged.

**What was given up on paper.** To leave its time where it is would stop its timers for the day. A lead of its own for each actor would bring back what the cluster's clock has replaced.

**What is left.** If 9b4b1d2f has run the data already, its clock has taken the step.

**The tests.** `an_actor_of_format_8_that_is_a_day_ahead_…` in `actor/tests.rs`, and `a_sleeper_is_due_by_the_wall_clock_and_sets_no_clock` in `log/format8.rs`, which demanded the opposite before.

**The cost.** Such an actor's `cx.now()` goes back once, to the right time. Its timers wait for what they had left at its last turn, so they can be late.
