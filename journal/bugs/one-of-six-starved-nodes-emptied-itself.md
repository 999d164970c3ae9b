# One of six starved nodes emptied itself

**How it showed.** The check of the promises found it, in one of four runs of `starved:all` ([finding 53](../audit.md#against-the-frozen-list-at-2498c29)). All nodes had a fifth of a core, and one called itself sick and emptied itself.
Its syncs took 52 ms against its neighbours' 2, on a disk in memory.

**The likely cause.** A node that waits for CPU time can have that wait in its syncs and round trips. If only its own loop is late, that is named first. If all loops are late, nothing stands out there, but the wait
may still fall into the syncs of only one node. The run didn't log how late the loops were, so this is not proved.

**The fix.** A sync or a round trip stands out only by what is left of it after the neighbours' usual lateness. In a cluster that has CPU time to spare, that is about a millisecond.

**What it costs.** While all nodes are late, a disk or a network that adds less than that isn't named.

**The test.** `a_time_that_is_no_longer_than_all_loops_are_late_is_no_symptom`, in `crates/core/src/health.rs`, failed before. A tester had real nodes name a slow disk in 4.6 s, and in 4.2 s while all were
stopped for half of the time. That starvation alone named nobody. The round trips were not tried.
