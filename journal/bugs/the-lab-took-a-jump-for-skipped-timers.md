# The lab took a jump of the wall clock for skipped firings

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** In one run of CI, the five `cut_source` cases of `faults_in_moves` that ran side by side all failed with `timer_errors`. Each timer of 500 ms was 31 or 32 firings short.

**The cause.** The machine's wall clock had jumped 15.5 s ahead of its monotonic clock, as it does when a virtual machine is paused: a drain that took 6.0 s by the lab's clock took 21.5 s by the nodes' logs.
The nodes postponed their timers by as much, as they do [so that none fires early](clock-ahead.md) when all clocks are set. The lab counted the firings that were due by the wall clock alone. A jump of 15 s from a preloaded library fails the test in the same way.
A stall that the monotonic clock counts is another thing: timers catch up after it, as the `pause` cases show.

**The fix.** The lab measures the jump on its own two clocks, without asking any node, and allows a timer to have been postponed by that much and 0.1 s. A run without a jump is judged exactly as before.
In a run with one, a timer that was wound after the jump could skip as many firings unnoticed.

**The test.** `timers_that_a_jump_of_the_wall_clock_has_postponed_are_no_error`.

**Second reading.** A run without a jump is judged as strictly as before. But the old verdict wasn't wrong: those 15.5 s had really passed, and a repeating timer is promised a firing for each period that has.
The postponing had brought that in. The nodes read the same clocks after a pause of all machines as after a step of all clocks, so one of the two must go wrong. A timer that is late was taken for the lesser harm, since
one that fires early can't be taken back. It is now a known issue, with the story `known_issue_a_timer_is_on_time_though_all_machines_were_paused_together`.
