# Two wrong clocks still set the cluster's time at a start

**Found by** the tester of the operator's tools, a model; keeper-7 and keeper-8. **A part is open.**

**How it showed.** Two machines of seven booted a day ahead, and their nodes started first. The cluster's clock went a day ahead for good, and timers fired.

**The causes.** The electorate came from the directory, which had only three members after a stop whose signals were a second apart, few after the two had recovered the others, and none at a restore.
And the wait for the absent ran while three members were *alive*, which includes machines that are off and not yet declared dead.

**The fix.** That wait now runs only while the node has heard three clocks, or as many as a log has replicas. Fewer than that are never most in a cluster that isn't founded, nor in the first ten seconds of a node.

**What failed.** At first fewer than three were never most. All stories passed, but two nodes can commit, so a cluster of three that had lost one machine would never have run a turn after a restart.
`two_of_three_nodes_tell_the_time_though_the_third_stays_off_after_a_stop_of_all` now demands that.

That story then failed with the final rule too, for an older reason. A node told its peers the number of living members, which after a kill of all counted the old runs beside the new. So two of three nodes waited for
most of five, for as long as the third stayed off. A node now tells only the number of machines.

**The fix bred a bug,** which a tester of the fixes, a model, found. Three nodes were now a bare majority of five, whose time is that of the earliest clock. So one clock that was behind set it, and it leapt after ten seconds.
A node that has just started now takes a first time only if most clocks agree on it. That also holds for three nodes of five, which had the same flaw before.

**What is left.** If the directory has only three members left, and two wrong ones run alone for over ten seconds, they set the time. That is the known issue of most clocks at a start.
The directory could keep the size that the cluster had some minutes ago. But a cluster that has truly shrunk to three would then need all three at its next start.

**The tests.** `two_wrong_machines_set_no_time_while_they_declare_the_others_dead`, `nor_do_they_after_a_restart`, `one_clock_of_three_that_is_behind_at_a_start_makes_no_timer_early` and `nor_do_they_as_the_first_of_a_new_cluster`. Each failed without the fix.

**The cost.** If only two of three nodes start again after a stop of all, or one of their three clocks is wrong, turns wait for ten seconds.
