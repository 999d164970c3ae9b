# A roll that changed the length of sweeps expired absent clients' sessions early

**How it showed.** A tester of the runtime ran nodes with `sleep_after_ms = 1000`, and moved an actor to one with the default. Its clients had been away for 35 s of their 120, and all ten were closed as expired.

**The cause.** A session's absence was a count of sweeps, and moved with its actor. But a sweep's period follows from each node's own settings. The silence of a gateway, and the ages of closed sessions, refusals and closed streams of letters were counted in the same
way. Forgetting those early could have let a late copy of a join or a letter run again.

**The fix.** Each sweep adds its period in milliseconds, and the log's entry says how many. Where all nodes have the same settings, all happens in the same sweep as before. An open stream's idleness is still a count, since closing one early harms nothing.

**The test.** `an_absent_clients_session_lasts_though_its_actor_moves_to_a_node_with_longer_sweeps`, in `sim/src/scenes/restored.rs`, which failed before.

**The cost.** Up to two bytes more in that entry, and a few in each session, within the log's new format.
