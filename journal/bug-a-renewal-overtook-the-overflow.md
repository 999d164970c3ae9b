# A renewal overtook the messages in a connection's overflow

**How it showed.** A tester of the client libraries emptied a node's pool of input. A player then sent 60 asks, and a narrower token behind them. Most of the asks failed as `denied`.

**The cause.** The gateway handled a renewal at once, though earlier frames still waited. That became the rule when such a connection [was read on](bug-unread-confirmations-filled-an-actor.md).

**The fix.** The checked renewal waits in the overflow too, and so counts as input, moves with its socket, and is answered in order.

**The test.** `a_renewal_waits_behind_the_messages_in_an_overflow_and_moves_with_them`, in the gateway.

**What is left.** A renewal still goes first while its connection is on trial, or has joins that wait for it. Their messages keep their credit until it comes, so it could wait for them until they expire.
If that token is narrower than the expired one, messages in the overflow are dropped, and said to be.
