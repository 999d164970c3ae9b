# Timers fired early if the clocks jumped as their node died

*Superseded by [one clock for the cluster](../cluster-clock.md).*

*The remembered jumps were later replaced by [the cluster's uptime](timers-fired-early-where-no-jump-was-seen.md), which also serves small clusters, late recoveries and neighbours that have long been ahead.*

**How it showed.** It was a known issue, which the author of [the fix for jumps](clock-ahead.md) had named, and a tester had shown on real nodes. A timer of 20 s fired after 2 s, as soon as its actor was recovered.

**The cause.** An actor counted jumps only from its first reading on its present node. We had argued that the next owner sees just what it would see after a long outage. That was wrong for one which was
running: its own monotonic clock has shown it the jump.

**The fix.** A node remembers its jumps of over a second, for an hour. An arriving actor whose last logged time is nearer the time before the jump has missed it, and postpones its timers by as much. One that has
postponed them has logged a later time, so none does so twice. Only a jump from a time that all the node's peers agreed on counts, or a clock that was behind and is set right would put off the timers of others.
A node that starts later hears of the jump in its pongs. A sleeper's reading on its new node is also dropped if the actor has run elsewhere since.

**What a tester of this fix found.** Only the last step was remembered, and it took the place of a sleeper's own reading. So a step of 700 s and then one of 2 s fired timers early, even with no death. And clocks that went back and were mended put
timers off. The last four steps now add up, a step back cancels as much of those before or after it, and a sleeper keeps its reading. `a_timer_is_on_time_though_the_clocks_take_several_steps` failed before.
On real nodes, timers were still late after the step back in one run of five. That wasn't traced.

**The tests.** `no_timer_fires_early_because_all_clocks_jump_ahead_as_its_node_dies`, which was the expected failure, `…because_all_clocks_jump_while_its_node_restarts`, `…because_it_moves_to_one_of_two_nodes_whose_clocks_have_jumped`, and
`only_a_jump_from_a_time_that_all_agreed_on_is_remembered`.

**The cost.** A machine that was suspended for a while, and not given up, takes that for a jump. For an hour, idle actors that move to it have their timers put off by as much, and its new sleepers are woken.

**What stays, and why no fix is possible.** Take a run in which all nodes are down for a second and their clocks are set an hour ahead, and one in which they are down for an hour. Disks, directory, store and every clock
then read the same in both. The timers are due in the second, so they fire in the first: `known_issue_no_timer_fires_early_if_all_clocks_jump_ahead_while_all_nodes_are_down`.
