# Correcting one machine's clock put the cluster's clock ahead

**Found by** the tester of the core, a model; core-8.

**How it showed.** NTP slewed a drained node's clock forward by 4 s, and `cx.now()` stayed 4 s ahead of every machine. At a twelfth, an active node put it 1.1 s ahead.

**The cause.** A slew speeds up the monotonic clock too. A drained node pinged nobody, so its readings of the others ran on by that clock. And a sixteenth slower is still too fast for a clock that gains a twelfth.

**The fix.** Every node pings four others. What its monotonic clock gains on their wall time, it leaves out of the cluster's.

**The tests.** `the_time_does_not_gain_with_a_machine_whose_clocks_are_sped_up`, and `a_drained_node_goes_on_comparing_clocks`. The simulator's monotonic clocks all run alike.

**What it costs.** A drained node sends four pings every 300 ms.
