# A join that was refused was admitted all the same

**How it showed.** A tester of the client libraries had a player told "the table is full". A moment later `on_join` ran for that very join, and took his fee. Plain drains gave 2 such ghosts in 47,000 refusals.

**The cause.** A gateway repeats a join after half a second, and whenever the route changes. Only a session told the copies apart, and a refusal left none. So a later copy was judged anew, after another player had left.

**The fix.** Each join is an *attempt*, named by its connection and by the time at which its gateway read it. An actor logs a refusal with its attempt, and keeps it for the session timeout (`actor/refusals.rs`).
A copy gets the same answer, also after a move or a recovery, and so does an earlier attempt. A new join is judged anew, even on the same channel.

**The test.** `a_join_that_was_refused_is_not_admitted_by_a_later_copy`, on real nodes, fails without the fix.

**What is left.** A halted actor logs nothing, and neither does the limit on new actors, since there is no actor. See [the next bug](an-old-refusal-closed-a-repeated-join.md).

**The cost.** A refused join is now an entry in the log, and some 100 bytes and its reason for two minutes. An address that has only refused takes that long to be forgotten.
