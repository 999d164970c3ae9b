# Clients that had read everything were closed as too slow

**How it showed.** 400 players each fetched 200 KB from one room, one after another, and 65 were closed: "its actor had over 67108864 bytes unread". So were players
of a room that sent each of 300 its own view, and 180 of 1,500 that fetched from actors of one node.

**The cause.** A library acknowledged only after 256 KiB, 64 deliveries or 20 s, and the limits of an actor and of a node counted all of that as unread.

**The fix.** The libraries acknowledge at once from 8 KiB on. With 64 deliveries and their bookkeeping that stays under the 16 KiB for each session that a node's pool
already left out. An actor's own limit now leaves them out too, and closes nobody who has less. The smaller figure alone would still have failed in a room of over
4,000. A `session_backlog_bytes` under 64 KiB is refused, since it would close listeners that keep up.

**The tests.** "8 KiB are acknowledged at once" in `messaging.script`, for all three libraries, and `what_a_client_is_not_yet_due_to_confirm_does_not_fill_its_actor` in the simulator.

**What is left.** The limits count what is on its way. If one actor makes over 64 MB for its clients faster than the network takes them, those that are furthest behind are still closed.

**The cost.** A listener sends an `ack` for each 8 KiB, and its gateway passes that on. With deliveries of 1 KB that is eight times as many as before.
An actor may keep 16 KiB more for each session.

**Second reading.** I only read this. The allowance of 16 KiB is outside the shared limits, but a player's number of channels bounds it.
