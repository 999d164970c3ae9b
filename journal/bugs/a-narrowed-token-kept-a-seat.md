# A client that came back with a narrower token kept its seat

**Found by** the tester of the players' side, a model; one of its leads.

**How it showed.** A player got a token without her room while her connection was down. Her channel closed at the resume, but the room kept her as away for `session_timeout`.

**The cause.** The gateway refused the resume, and told the actor nothing.

**The fix.** It takes leave of the actor as it does after a ban, so `on_leave` runs with `denied`. Anybody can make up a resume for an actor beyond its token. So this costs as much as any resume,
wakes no sleeper, and needs a token that hasn't expired. Without those the session expires as before.

**The test.** `an_actor_hears_that_a_client_has_come_back_with_a_token_that_no_longer_covers_it`.

**The cost.** One message between nodes for each such resume.
