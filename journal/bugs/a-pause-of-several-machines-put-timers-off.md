# A pause of two machines in three or four put timers off

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** The README had it as a known issue without a test. A story now pauses two or three machines together, three times, while an actor on one of them is busy. Its timer was 1.6 s late. It doesn't have to move for that.

**The cause.** After a pause that its monotonic clock has left out, a node sees its wall clock jump. Its neighbours' old readings overrule that until the next pong, which was meant to bring the [uptime](timers-fired-early-where-no-jump-was-seen.md) up to date too.
But a neighbour that was paused as well confirms the wall clock, and lacks the same uptime. An actor that ran between that pong and the next postponed its timers.

**The fix.** [That for a cluster of two](a-pause-of-one-of-two-machines-put-timers-off.md) now holds for all, and waits for each neighbour. Until they have all answered a ping from after its clock's jump, or for a second, a node follows that jump only as far as the uptime has gone ahead too.
One pong from a machine that ran on thus ends the wait in effect, and time and uptime move in one step. The node's time is only ever held back, so no older timer can fire earlier for it. One that was set meanwhile [could](a-timer-was-set-by-the-time-before-a-pause.md).

**The tests.** `no_timer_is_late_because_two_of_three_or_four_machines_were_paused_together` and `nor_is_one_after_a_pause_of_three_in_four`, in `sim/src/scenes/inputs.rs`. Both failed before.

**What stays.** A node that is paused with all three of its neighbours hears just what it would hear after a jump of all clocks (`known_issue_no_timer_is_late_because_a_machine_was_paused_with_all_its_neighbours`). It could wait for word from further round the ring, which
takes 0.3 s for each three nodes. But a real jump would then stay out of the log for that long, and timers would fire early if all nodes stopped meanwhile. An early timer is the worse of the two, so that was turned down.

**The cost.** A real jump is followed at the last pong of a round and not at the first. If a neighbour has just died, that takes a second.
