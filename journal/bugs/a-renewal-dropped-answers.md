# A renewal that covered other actors dropped the answers of asks that had run

**How it showed.** A tester of the libraries renewed a token for the next match while an answer waited behind a large push. The ask had been committed, and was rejected with `denied`.

**The cause.** The gateway left such a channel for its client, as soon as the messages were acknowledged. But a leave drops what is unread. A library waits for its answers before it leaves, and the gateway didn't.

**The fix.** The gateway now *withdraws* the session. The actor closes that behind its deliveries, as it does for `cx.close`, and adds none. An ask that waits for a later turn fails first, with a reason that says that it has run.
To wait for those would give the client the room's broadcasts for as long as the game takes.

**The tests.** `a_renewal_that_covers_less_drops_no_answer` and `a_renewal_that_covers_less_says_that_an_ask_has_run_whose_answer_was_still_to_come`, in `e2e/tests/attacks/revocation.rs`, fail without the fix.

**What a second tester found.** Only the first gateway turned that close into `denied`, so a later connection with a wider token was told `left`. The session now keeps `denied`
(`a_channel_that_a_renewal_has_closed_is_denied_also_on_a_later_connection`).

**What stays.** If the connection breaks before those deliveries arrive, the new token can't resume the channel.

**The cost.** One more kind of mail between nodes. `on_leave` still has the code `left`, with another reason.
