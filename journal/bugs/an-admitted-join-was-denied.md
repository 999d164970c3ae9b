# A join that had been admitted was reported as denied

**How it showed.** A tester of the client libraries broke a player's link after `on_join` had taken his fee. He came back with a token that had expired meanwhile. His library repeated the join, and got `denied`.

**The cause.** A gateway checks a repeated join like a new one. The library's renewal comes a round trip later, in answer to `expiring`.

**The fix.** A join that comes during a trial waits at the gateway, with its messages. A renewal has it checked and sent on, and it then finds its session. Otherwise it is closed with `expired`, which says that it may have run.

**The tests.** `a_join_that_is_repeated_with_an_expired_token_waits_for_its_renewal` and `without_a_renewal_that_covers_it_such_a_join_is_not_said_to_be_refused` fail without the fix.

**What that left.** With a token that hadn't expired, the gateway couldn't tell a repeat from a new join. See [the next bug](a-join-in-doubt-was-called-refused.md).

**The cost.** A new join with an expired token is answered up to 5 s later if it comes with the resumes, and not as `denied`.
