# Removing an old key closed channels that had moved on

**How it showed.** A tester of the client libraries broke a player's path without a reset. The player resumed at another node and renewed with a new key. When the old key was removed, the first node ended its dead
connection, and with it the live channels, as `left`.

**The cause.** The farewell of a connection that ends for good named no epoch, so the actor obeyed a holder that was outdated.

**The fix.** That farewell has its own mail, with an epoch. An actor that has a later holder only confirms it. The later holder's node sees to its own token.

**The test.** `removing_a_key_closes_no_channel_that_has_gone_on_with_another_connection_and_key`, in `e2e/tests/attacks/revocation.rs`, which failed before.

**The cost.** The peer protocol has one more message.
