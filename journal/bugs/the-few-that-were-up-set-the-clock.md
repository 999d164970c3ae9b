# Two wrong clocks of seven took the cluster's clock along

**Found by** the tester of the core, a model; core-3.

**How it showed.** Two machines were an hour ahead, and started first after a stop of all. `cx.now()` was then an hour ahead everywhere, and all timers of 30 minutes fired.
Among five nodes it was enough that two right ones crashed for 2 s. Status had no problem.

**The cause.** A large step took most of the *living* members' clocks.

**The fix.** It takes most of an *electorate* (`cluster/electorate.rs`), which is the size that the cluster has lately had. A node begins with the machines that have logs in its first view, dead or alive.
Once three have been up for 10 s that falls to the living, so that any three nodes go on. Pongs carry the size, since the first nodes to start remove the records of the dead:
a third would see a cluster of three, and be outvoted. Status now names a clock that is overruled, a cluster that is ahead, and a node that waits for the time.

**What was turned down.** Running on from the last known time, in place of waiting, would give `cx.now()` an error of the whole downtime with no wrong clock at all.

**The tests.** `no_timer_fires_early_because_only_the_few_machines_with_wrong_clocks_are_up` failed with "it fired early". `status_names_a_clock_that_is_overruled_and_a_cluster_that_is_ahead`.

**What is left.** Wrong clocks still take the step if they are most of three or more nodes that have been up without the others for 10 s. That can't be told from a cluster that was made smaller.

**What it costs.** If at most half of the nodes start again after a stop of all, their turns wait 10 s. Two nodes of a cluster of four or more wait for a third.
