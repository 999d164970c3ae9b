# The test of a shooter raced its own drain

**How it showed.** `a_shooter_loses_nothing_in_a_drain_and_only_what_was_unacknowledged_in_a_kill` failed once on a busy machine, though its
run's verdict was PASSED.

**Cause.** The test was wrong. It drained at 0.5 s and killed at 2 s, and a drain takes over a second at best. The kill picked the node that
was still draining, and a drain that a kill ends counts no moved actors, which the test demanded.

**Fix.** It is two tests now. One has the same events, seed and limits, and demands all that the old one did but for the count of moved actors.
The other has only the drain, and demands that count, and also that nothing is rewound. Putting the kill off to 6 s was rejected, since that
is the same race with better odds, and no kill would meet a drain any more.

**Tests.** `a_shooter_loses_nothing_in_a_drain` and `a_shooter_loses_only_what_was_unacknowledged_in_a_kill_that_follows_a_drain`.

**Cost.** One more run of a few seconds in `make test`.

**Second reading.** Read only. The two tests together demand all that the old one did, and that a drain rewinds nothing.
