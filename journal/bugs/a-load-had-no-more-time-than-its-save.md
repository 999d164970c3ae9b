# A load had no more time than its save

**How it showed.** A tester of the core read it in the code. The watchdog gave a save and a load the same time, but a load also compares what it has read with the bytes. For a `HashMap` of tagged enums,
20 MB took 0.6 s to save and 2.0 s to load. So from some 300 MB on, a state could be acknowledged, and then halt its actor at each load until the limit was raised. It was not run at that size.

**The fix.** The load of a state of over 16 MiB gets six times as long as a save. A smaller one keeps its limit, so that a load which hangs is noticed as soon as before. The digest at the end of a replay had
only the time of a replayed turn, a third of what the first check had. It now counts as a load.

**The test** is `a_large_state_that_was_saved_just_in_time_has_time_to_be_loaded`, of the limits alone.

**What it costs.** A large load that does hang holds its thread for three minutes, in place of half a minute.
