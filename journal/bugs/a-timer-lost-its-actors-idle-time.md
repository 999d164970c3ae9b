# A timer was late if its actor changed nodes and ran while all clocks were set back

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** It was a known issue, which [the uptime](timers-fired-early-where-no-jump-was-seen.md) had left. An actor is idle for 8 s, all clocks go back, and its node dies. It runs a turn on the next, and its timer of 20 s fires after 30.

**The cause.** A node that gets an actor goes on from the time of its last turn, or from the wall clock if that is later. With the clocks set back, neither has the time for which it was idle. The next turn anchored its timers to that.
They were as late if the clocks were never set right, with or without a turn.

**The fix.** An actor that arrives has its time set forward to what its anchor and the uptime say. That alone had been turned down, since all nodes take the highest uptime, and one faulty monotonic clock could so fire the timers of all. So it needs a second
witness. Each node keeps its *latest* time, which follows the wall clock up, and runs on at 15/16 speed when that goes back, as an actor's time does. The actor gets the earlier of the two. With right wall clocks the latest time is the wall clock, and nothing changes.
A node that has started since takes it from its neighbours' pongs, as far as two of them agree.

**What was turned down.** Each timer could remember what it is owed, and be postponed by less when the clocks are set right. That trusts no single clock either, but changes the log, and leaves timers late while the clocks stay back.

**The tests.** In `sim/src/scenes/inputs.rs`, `no_timer_is_late_because_its_actor_moved_and_ran_while_all_clocks_were_set_back` was the expected failure, and now has sixteen cases. `nor_is_one_if_its_new_node_has_started_since` failed before too.
`no_timer_fires_early_because_another_machines_monotonic_clock_has_leapt` guards against what was feared.

**What failed on the way.** The author found two early timers by reading, after the fix had landed. The faulty machine itself was both witnesses, so a node now counts its latest time only as far as a neighbour's goes. And an anchor of an earlier uptime was taken to agree with the clocks
at the start of this one, which two nodes that are ahead can date for all. A tester showed that too, on real nodes: with three of five ahead at a start, all 200 timers were early, and not 116. Such an actor is no longer set forward (`only_an_anchor_of_this_uptime_sets_an_actors_time_forward`).

**What a tester of this fix found.** Actors fell asleep while the clocks were an hour back, and their node died as those were mended. The next owner took that hour for time slept, on top of an actor's time that had never gone back. So that was 56 minutes ahead of every node's latest, and each move
lost its idle time again. A sleeper's time now runs on no further than its anchor and the uptime allow (`no_timer_is_late_because_the_clocks_were_mended_as_its_sleepers_node_died`, which failed before).

**What stays.** Up to a second is not made up, since an anchor can be wrong by that much. If all nodes have stopped since an actor's last turn, only the wall clocks know the time between
(`known_issue_no_timer_is_late_because_all_nodes_stopped_and_the_clocks_were_set_back`). In a cluster of two, a node that has started since
believes its one neighbour no more than it lets that overrule its clock.

**The cost.** A pong has eight bytes more. Two faults together can now fire the timers of arriving actors early: a monotonic clock that leaps, after wall clocks that were ahead by as much. Either alone can't.
