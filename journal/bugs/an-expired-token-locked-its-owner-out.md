# An expired token locked its owner out

**How it showed.** A thief opened 128 sessions while a token was good. Once it had expired, he resumed and dropped them at each node, and every
join of the owner was refused there.

**Cause.** The open channels of an expired token didn't count against the subject, but those that it dropped did. By reading, there was a second
way: a connection that had outlived its token, or passed its trial, still used the subject's rates of messages, bytes and logins. So
by renewing in vain it could use up the owner's logins.

**Fix.** What an expired token drops isn't counted. From the moment that its token expires, a connection has budgets of its own, in the gateway
and on the clients' thread, until it renews. Those are not the budgets of the connections on trial, or anybody with an old token could slow an owner
who is connected and late with a renewal.

**Tests.** `sessions_that_an_expired_token_resumes_and_drops_are_not_its_owners` and `a_connection_that_outlived_its_token_uses_up_none_of_its_owners_rates`,
both in `attacks/expired_tokens.rs`. Both failed on the old node.

**Cost.** A subject with good and expired tokens at once can use its rates up to three times over at one gateway. The clients' thread reads the wall clock for
each message.

**Second reading.** Read, and its tests were run; nothing was found in this fix. But an expired token could [give a session its
claims](an-expired-token-brought-a-right-back.md), which is mended.
