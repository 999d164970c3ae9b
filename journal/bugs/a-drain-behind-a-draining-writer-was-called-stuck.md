# A drain that waited for another node's steady drain was called stuck

**How it showed.** The simulator found it, in seed 21000065. Two nodes drained, and one kept a replica of the other's log. The other was short of CPU time, and gave up a shard every two seconds. After ten seconds the first said that its drain made no progress.

**The cause.** A writer that drains keeps its replicas until it is empty. The replica counted only what was left on itself.

**The fix.** It also counts the shares of the writers whose logs it keeps (`placement/headway.rs`). If those stand still, it says so as before.

**The test.** `a_drain_that_waits_for_the_steady_drain_of_a_writer_is_not_named`, in `sim/src/scenes/standstills.rs`, which failed before.
