# A timer was early on neighbours whose clocks were under a second ahead

*Superseded by [one clock for the cluster](../cluster-clock.md).*

**How it showed.** A check of the promises set two of four real nodes 0.9 s ahead, and moved an actor to one of them. Its timer of 3 s fired after 2.1 s.

**The cause.** A node's reading of the [uptime](timers-fired-early-where-no-jump-was-seen.md) is too low by the time that its pongs took, and that looks like a clock which is ahead. Nobody knew by how much, so an actor that arrived ignored any lead of under a second.

**The fix.** Each reading has a bound on its error: that of the peer which told it, and the round trip of that pong. A node keeps the closest bound that it has heard, unless a later reading contradicts it. A lead counts if it is
over that bound and the 0.1 s that any clock is allowed. The old second is still the most. It also holds from a node's start until its first pong, and after a jump of its own clock, which may be a pause that its reading lacks.

**What failed on the way.** The first version compared the wall clock with a monotonic reading from another moment, and so saw a jump in every long gap between two passes. The unit test showed that.

**The tests.** `no_timer_fires_early_on_neighbours_whose_clocks_are_under_a_second_ahead`, in `sim/src/scenes/inputs.rs`, was the expected failure. `no_timer_is_late_because_it_keeps_moving_to_nodes_that_have_just_started_or_been_paused`
guards right clocks, and `an_uptimes_error_is_its_quickest_round_trip_unless_it_may_lack_a_pause` has the numbers. The case was not run again on real nodes.

**What stays.** A timer can still be early by that limit. The bound grows by a round trip with each hop from the first node, and with each generation of nodes that replaces the last. So a very old cluster comes nearer to the old second.

**The cost.** A pong has a few bytes more, within the unreleased version. Sleepers with timers that come to a node whose clock is over the limit ahead are woken once, as they were only beyond a second.
