# A token's claims reached an actor that it didn't cover

**How it showed.** A tester of the fixes for renewals sent a tell to one guild and, in the same write, the token of another guild's admin. The first guild's handler saw an admin, for as many messages as he could queue.

**The cause.** A renewal attached every channel with the new claims, also those that it was about to close. An attach overtakes the messages in a mailbox.

**The fix.** A channel that the new token doesn't cover keeps the claims and the key of the last one that did, also when its socket moves. It keeps that token's expiry too.
Otherwise any good token would let an expired one [bring a lost right back](an-expired-token-brought-a-right-back.md).

**The test.** `a_token_gives_its_claims_to_no_actor_that_it_does_not_cover`, in the gateway, fails without the fix.

**The cost.** A channel is 8 bytes larger, and a message costs one more test. What peers say has changed.
An expired token's resume that needs a renewal, and gets one that doesn't cover it, ends as `expired` after 8 s, and without a sleeper's last deliveries.
