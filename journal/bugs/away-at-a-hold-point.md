# A client whose socket waited at a hold point was taken for away

It needed `protocol.hold_points`, which is for tests and off by default.

**How it showed.** The simulator found it: seeds 50000246 and 50006285, at 4a739749. In each, the operator parked a door's move at `sockets` for five seconds, with the client's socket in the frozen batch.
Their `session_timeout` is 4 s, and the actor ran `on_away` some two seconds later.

**The cause.** A frozen connection is in neither node's gateway, so nobody refreshes its sessions. A batch that the target doesn't restore in time is taken back, but one that was parked had no deadline.

**The fix.** A parked batch is taken back after an eighth of `session_timeout`, which is 15 s by default. Its channels attach, and the next batch is parked in its place. A session is refreshed at least after each third of that
timeout, and missed after half, so a freeze may last a sixth.

**The test** is in `sim/src/scenes/absences.rs`.
