# A test's kill didn't wait for the drain that it was to follow

**How it showed.** `a_shooter_loses_only_what_was_unacknowledged_in_a_kill_that_follows_a_drain` failed in CI on a loaded machine, with no message lost: its drain never ended.

**The cause.** The kill came 1.5 s after the order to drain, whether the drain had ended or not. It took one of four nodes for good, and the drain rightly refused to leave two for logs that need three.

**The fix.** A kill can be told to wait for the earlier events, with `follows = true`, and the traffic then lasts as much longer. The test has the same workload, seed and times, and now also demands that the drain moved actors.
It no longer kills a node during the drain by chance.
