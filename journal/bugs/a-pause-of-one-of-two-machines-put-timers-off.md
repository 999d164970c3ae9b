# In a cluster of two, one machine's pause put its timers off

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** The author of [the uptime](timers-fired-early-where-no-jump-was-seen.md) saw it by reading, and a story then showed it.

**The cause.** A paused virtual machine's monotonic clock may leave the pause out, which looks like a jump of its wall clock. The next pong tells them apart. Until then two neighbours overrule that clock, but one doesn't. So an actor that ran in between postponed its timers.

**The fix.** A node that has heard the time from only one peer ignores a jump ahead of its own clock until a ping from after it is answered, or for a second. After a pause the uptime has then gone ahead as well. After a real jump it hasn't, and timers are postponed as before.

**The test.** `no_timer_is_late_because_one_of_two_machines_was_paused`, in `sim/src/scenes/inputs.rs`, which failed before. Its first two versions passed without the fix: the actor must run both just after a pause and between two of them.

**The cost.** In such a cluster the actors see a real jump up to a second later.
