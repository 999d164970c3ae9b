# A dead node's listeners were closed as too slow

**How it showed.** A tester of the client libraries stopped a node whose players listened to a room with 5,000 broadcasts a second. They were back after 4.5 s, and found their channels closed as `too_slow`.

**The cause.** A backlog is excused by the gateway's answer, and a dead one gives none. While the question was open nothing counted. But once the session was away, all of it did.

**The fix.** While a session is away and its holder is dead, all of its backlog is excused, for two whole sweeps. What comes later counts, as for any client that is away.

**The tests.** `what_builds_up_until_a_dead_nodes_listener_has_resumed_does_not_close_it`, in the simulator, fails without the fix. `a_dead_nodes_listener_that_never_comes_back_is_closed_for_its_backlog` guards the other side.

**The cost.** An actor keeps up to 15 s more of its deliveries for such a client. Its own limit of 64 MB still holds.
