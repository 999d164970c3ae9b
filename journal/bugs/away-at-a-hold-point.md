# A client whose socket waited at a hold point was taken for away

**This is a known issue.** It needs `protocol.hold_points`, which is for tests and off by default.

**How it showed.** The simulator found it: seeds 50000246 and 50006285, at 4a739749. In each, the operator parked a door's move at `sockets` for five seconds, with the client's socket in the frozen batch.
Their `session_timeout` is 4 s, and the actor ran `on_away` some two seconds later.

**The cause.** A frozen connection is in neither node's gateway, so nobody refreshes its sessions. A batch that the target doesn't restore in time is taken back, but one that is parked has no deadline.

**Why it isn't fixed.** No fix was tried. The client really is unheard, and the hold point is meant to keep it so. The judge could excuse that, but would then be less strict, so a sweep still reports such a seed.

**The test** is `known_issue_a_client_whose_socket_waits_at_a_hold_point_is_not_taken_for_away`, in `testing/sim/tests/seeds.rs`. It replays the second seed, so a change to the protocol may need a new one.
