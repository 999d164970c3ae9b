# Renewals with made-up keys excused a client that confirmed nothing

**How it showed.** A tester of the client libraries had a player read everything, confirm nothing, and renew every 2 s with an unknown `kid`. Its actor kept up to 64 MB for it, and not 4 MiB.

**The cause.** [Another fix](a-renewal-was-overtaken.md) leaves a connection unread while its renewal waits for a key, and tells its actors that this is the node's doing. Anybody can cause that wait.

**The fix.** Only 4 s of such waits in ten minutes excuse a subject at a node. They are counted as they end, also with their connection, so all of a subject's connections can wait together for a real key.

**The test.** `renewals_with_made_up_keys_do_not_excuse_a_client_that_confirms_nothing`, in `e2e/tests/access/renewals.rs`, which failed before.

**The cost.** A subject whose renewals have lately waited that long can be closed as too slow during the next wait, if an actor sends it 4 MiB meanwhile.

**What is left.** The first waits are excused, so a hoarder is closed some seconds later than without them.
