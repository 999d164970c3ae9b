# An actor stayed held for a plain client that had hung up

**How it showed.** A sweep of fresh seeds found it, in seed 16000704. A room ran no turn for 4 s, though no node was in trouble.

**The cause.** The room was [held](a-slow-node-filled-an-actor.md) for what a plain client's node had yet to deliver. That client hung up. Its leave then waited in the mailbox for the end of the hold, and the hold for that session, of which the gateway
answered no more questions. A client that may resume never did that, since the news of its absence ends the wait as soon as it is queued.

**The fix.** So does the news that a connection has ended for good, or that a channel was closed in a halt.

**The test.** `a_plain_client_that_hangs_up_ends_the_hold_for_its_node`, in `sim/src/scenes/clients.rs`, which failed before.

**The cost.** If the actor is full, its `on_leave` may give `too_slow` for such a client, as it did at the end of the hold.
