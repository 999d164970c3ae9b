# A timer that was set just after a pause fired early by its length

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** A tester of [the fix for pauses](a-pause-of-several-machines-put-timers-off.md) set a hundred timers a second, and paused one of four nodes for a second, with a monotonic clock that left that out. After each pause some fired a second early. It was as old as the uptime.

**The cause.** Until its next pong a node can't tell a pause from a jump of its clock, and goes by the time from before. All that had queued up in the pause ran by that. Then time and uptime went ahead together, which is no jump, so those timers lost the pause.

**The fix.** A node whose clock jumps ahead pings its neighbours at once, and starts no turn while it holds its time back.

**The test.** `no_timer_fires_early_because_it_was_set_just_after_a_pause`, in `sim/src/scenes/inputs.rs`, which failed before.

**The cost.** After a pause or a jump ahead, a node's turns wait for a round trip. If a neighbour has just died, a real jump has them wait for a second.
