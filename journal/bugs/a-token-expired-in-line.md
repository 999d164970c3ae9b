# A token that expired behind earlier messages closed a sound channel, and the actor didn't hear of it

**Found by** the recorder's tester, a model; record-3 and record-4.

**How it showed.** A client renewed with other claims while its actor had a backlog of 20 s. The new token lasted 10 s. The channel was closed as `expired`, and the actor listed the player as present for another minute.

**The cause.** A channel takes new claims only once its earlier messages have run. The gateway judged the token by that moment, and an actor takes no new claims from an expired token.
The actor's refusal then read like a close of the session, so the gateway sent no notice, while the session stayed open.

**The fix.** A token counts as it was when its channel got it. The channel notes that, and so does each older bearer. If the actor refuses claims that came in time, the gateway attaches again and vouches for them.
It doesn't vouch at every attach, since the session would then go on counting against its subject as a good token's does. The rule also covers a resume whose actor is out of reach until its token has expired.

An actor that refuses claims for good now sees to the session. If the refused connection held it, the session ends. Otherwise the actor asks the holder whether that still has the client, so an old token ends nobody's session.

**The tests.** `claims_that_came_in_time_reach_their_actor_however_long_they_wait`, also with a moved socket and a later renewal; `claims_that_come_late_get_no_credit_for_those_before_them`; and
`a_session_ends_with_its_holders_outdated_claims_and_is_asked_for_after_anothers`.

**The cost.** One more round trip between nodes in that case. A moved socket has one more byte for each channel, from version 21 on. Until that is active, channels note nothing and the first bug remains.

**What stays.** A new connection can't know that an earlier one accepted a token in time. So if the client changes connections after the expiry, while those claims still wait, it must renew within 5 s.
