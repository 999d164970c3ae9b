# A player who went on to the next match lost the answers and pushes of the last

**Found by** a tester, a model; suspects-1, earlier K8.

**How it showed.** A player on a slow line had 3 MB of her old room's pushes on their way, and an answer behind them. She set a token for only the next match. Its seat was on another node, so she handed over.
Her ask had run, but failed with `expired`, and most pushes never came. A drain or a broken connection did the same.

**The cause.** The door refused each resume that the token didn't cover, and ended its session with all that was unread.

**The fix.** Such a resume is a *withdrawn* channel, as after a renewal (`gateway/withdrawal.rs`). It takes no message, gets what was committed, and is then closed as `denied`.

- The actor must not see the new token's claims, and the gateway lacks the old ones. So it attaches with a mark that no session has, as an expired token would.
  An actor already refused that while the session is open, and took it once the session is closed. So no message between nodes is new, and the fix works beside the release before.
- Anybody can make up a resume. So the gateway first inquires, which wakes no sleeper, and every refusal before the actor's yes reads the same.
- For that reason an actor that owes a closed session deliveries now stays awake until it forgets that session, unless its node needs the memory.

**A wrong first try** used the default mark for "nobody". That is also the mark of a token without claims, so the attach would have taken an open session over. A test of the actor showed it.

**The tests.** `a_client_that_comes_back_with_a_token_that_covers_less_gets_its_answers_and_no_more` on real nodes, and `an_actor_hears_that_a_client_has_come_back_with_a_token_that_no_longer_covers_it` in the gateway.
The second used to expect a dismissal, and none for an expired token. Now the actor's word on the session's binding comes first. Taking that for an expired token too was [a bug](an-expired-token-ended-a-live-session.md).

**The cost.** If the session is still open at the resume, its deliveries come after one resend, in well under a second. `on_leave` then has `left`, as after a renewal, where it had `denied`.
An idle actor with a closed session that has unconfirmed deliveries sleeps after three minutes, and not after half of one.

**What stayed** was [an actor that slept for lack of memory](a-crowded-out-actor-lost-its-last-deliveries.md).
