# The test kit never ran a timer that had waited for a backlog

**Found by** a tester, a model; pressure-8.

**How it showed.** After `set_backlogged(false)` and one `advance` of an hour, the timer had not run in 14 of 20 worlds.

**Cause.** Only a sweep tries such an input again, and a sweep is spread over 50 ticks. The kit's clock leapt from alarm to alarm, with one tick for each leap. Actors fell asleep by the same luck.

**Fix.** Each `advance` ticks for `sleep_after` and two sweeps before it leaps. So whatever the test has done since the last one meets the sweeps as in a cluster.

**Not chosen.** Ticking after every turn would make a month with a timer each minute take 17 million ticks. Ticking only after `set_backlogged` would leave all else that a sweep does to luck.

**Test.** `one_long_leap_of_the_clock_runs_what_has_waited`. A first form of it passed without the fix, because its actor had a session, whose gateway brought a visit.

**Cost.** Up to 400 ticks for each `advance`. The kit's own tests took 2.1 s, against 1.5 s.
