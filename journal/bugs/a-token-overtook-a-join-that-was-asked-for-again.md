# A token overtook a join that was asked for again

**Found by** the tester of a connection's life, a model; resumes-3.

**How it showed.** On a connection over 30 s old, a game joined, asked and set another token. The ask ran with the later claims, or the join was denied.

**The cause.** The door dropped the join when it answered `again`. So the `queued` behind it found no channel, and the second copy came behind the renewal.

**The fix.** The first copy opens the channel, which sends nothing until the second comes (`Flight::PutOff`). So renewals treat it like any other, also through a move, and a join keeps its claims until it is answered. If its token
expires meanwhile, it waits for a renewal as before. This is in the door alone, so it mends old libraries too.

**The test.** `a_join_that_is_asked_for_again_keeps_its_token_and_so_do_its_messages`, in `core/src/gateway/tests/tokens.rs`.

**The cost.** A join that is never sent again takes one of its connection's channels.
