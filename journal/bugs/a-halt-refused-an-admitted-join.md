# A halted actor refused a join that it had admitted

**How it showed.** A developer found it by reading. A join is admitted, its answer is lost with its connection, and the actor halts. The repeat was refused, though `on_join` had run.

**The cause.** A halted actor knew a session only by its binding, and a join has none.

**The fix.** It tells the gateway the binding of an open session. The client gets `joined` and then `halted`, and the actor hears of that close like any other when it goes on.

**The test.** `a_halted_actor_does_not_refuse_a_join_that_it_had_admitted` fails without the fix.

**What that left.** An actor whose image can't be read knows no sessions. A join that it may have admitted is [in doubt](a-join-in-doubt-was-called-refused.md).
