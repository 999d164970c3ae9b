# A renewal overtook the messages in a connection's overflow

**How it showed.** A tester of the client libraries emptied a node's pool of input. A player then sent 60 asks, and a narrower token behind them. Most of the asks failed as `denied`.

**The cause.** The gateway handled a renewal at once, though earlier frames still waited. That became the rule when such a connection [was read on](unread-confirmations-filled-an-actor.md).

**The fix.** The checked renewal waits in the overflow too, and so counts as input, moves with its socket, and is answered in order.

**The test.** `a_renewal_waits_behind_the_messages_in_an_overflow_and_moves_with_them`, in the gateway.

**What that left.** A renewal still went first while its connection was on trial, or had joins that waited for it. Their messages keep their credit until it comes, so it could have waited for them until they expired.
If that token was narrower than the expired one, messages in the overflow were dropped. And a second reader saw the opposite in a handover with a pass, or once an actor had ended the trial:
the renewal waited behind messages that their actor would take only under the new claims.

**The second fix.** The first renewal of an expired token is cut in two. The token applies at once, and the closing of what it doesn't cover waits in the overflow. Until then a `resume` may also be covered by the old token,
and a `join` may not. To empty the overflow at once was given up on paper, since small frames take twenty times their size outside it.

**Its tests.** `a_narrower_token_drops_only_later_messages_whether_or_not_the_old_one_has_expired` and the three after it fail without it.

**The cost.** A connection is 16 bytes larger, and what peers say has changed.
