# A join was put off until its token had expired, and was denied

**How it showed.** A tester of the clients had a C# game join with a good token, and then show a loading screen in which the token expired. The join was denied, if the connection was over 30 s old.

**The cause** was [the fix of late joins](a-late-join-was-admitted-again.md). The door dropped the first copy and asked for another, which it judged by the token as it was by then.

**The fix.** That copy waits 5 s for a renewal, as a repeat does. A library that can fetch tokens has been reminded to by then.

**What stays.** A game that renews nothing has that channel closed as `expired`. To admit it would let an expired token open a channel, at a time of its holder's choice.

**The test** is `a_join_that_was_asked_for_again_waits_for_a_renewal_if_its_token_has_expired_since`.
