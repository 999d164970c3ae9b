# A test's kill didn't wait for the drain that it was to follow

**How it showed.** `a_shooter_loses_only_what_was_unacknowledged_in_a_kill_that_follows_a_drain` failed in CI on a loaded machine, with no message lost: its drain never ended.

**The cause.** The kill came 1.5 s after the order to drain, whether the drain had ended or not. It took one of four nodes for good, and the drain rightly refused to leave two for logs that need three.

**The fix.** A kill can be told to wait for the earlier events, with `follows = true`, and the traffic then lasts as much longer. The test has the same workload, seed and times, and now also demands that the drain moved actors.
It no longer kills a node during the drain by chance.

**Second reading.** The old test was wrong, and the new one demands more. But no other test of the lab killed a real-time actor's node while a drain may be under way. `a_shooter_loses_only_what_was_unacknowledged_in_a_kill_during_a_drain`
now does, with the old times and a fifth node.
