# An expired token that never covered an actor read a live session's deliveries, and ended it

**Found by** a tester, a model; f2-2. It came from [another fix](a-narrower-resume-lost-its-answers.md), and was in no release.

**How it showed.** Ann played with a good token. An expired token of hers, for another room, resumed her session by its name and binding. It got her unconfirmed deliveries, and her channel was closed.

**The cause.** The door withdrew every resume that its token didn't cover, whatever the token's age. That fix had also changed the test that said so.

**The fix.** Only a connection with a good token can withdraw a channel by a resume. Any other such resume is refused as `expired`, and the actor hears nothing, as in the release before.

**The test.** `an_actor_hears_that_a_client_has_come_back_with_a_token_that_no_longer_covers_it` requires again that an expired token sends the actor nothing.

**The cost.** A client whose narrower token has also expired must renew before it resumes, or it doesn't get that channel's last deliveries.
