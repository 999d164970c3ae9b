# In a handover, a message ran with the claims of the token before

**How it showed.** A tester of the clients had players set a token and then send a message, again and again, while nodes drained behind a load balancer. In 124 handovers, 41 messages saw the claims
of the token before, with each of the three libraries. Without drains none did.

**The cause.** Until its channels are resumed, a library sends each message on both connections. It sent `renew` only on the new one, and the old door's copy could come first.

**The fix.** A new token ends the old connection. To renew on both would give two answers, which may differ.

**The test** is `a new token ends the old connection, on which later messages would have the old claims` in `handovers.script`. The tester's script was run again on real nodes.

**The cost.** If a token is set within that round trip, the answers that were on their way take one more.
