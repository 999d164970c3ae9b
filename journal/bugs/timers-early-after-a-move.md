# A jump of the clocks fired timers early for some seconds after a move or a recovery

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** All clocks were set an hour ahead just after a drain had ended. Timers of 600 s fired at up to 37 of 300 actors. A tester of the fix that postpones timers found that on real nodes.

**The cause.** A jump counts from an actor's last reading of the clock on its node, and only a visit that could run turns took one. An idle actor has its first such visit at the next sweep, up to 5 s after it arrives.

**The fix.** The visit that restores an actor takes the reading too. Each visit that follows another node's entries takes it anew, since their timers agree with that node's clock.

**The test.** `no_timer_fires_early_because_all_clocks_jump_just_after_a_move_or_a_recovery`.

**What this left.** The tester also killed a node within half a second of a jump, before it had woken its sleepers. That was [mended later](a-dead-node-missed-a-jump.md).
