# An old refusal closed a join that had been repeated

**How it showed.** A tester of the client libraries broke a player's socket while his join waited, and he came back at the same node. He was told "the table is full", and `on_join` took his fee.
The author of the [last fix](a-refused-join-was-admitted.md) had seen the like by reading: nothing remembers what a halted actor or the limit on new actors refuses, so a later copy is judged anew.

**The cause.** A refusal didn't say what it answered. The gateway took it for the last word on whichever join had that channel.

**The fix.** `News::Refused` names its attempt, and one that isn't logged also names its copy. A gateway ignores it if it has sent a later one, and waits for the answer to that.

**The tests.** `a_join_that_is_repeated_on_a_new_connection_does_not_get_the_old_ones_refusal` and `a_join_is_not_both_refused_by_the_limit_on_new_actors_and_admitted` fail without the fix.
A halted actor refuses through the same function as the limit.

**What that left.** An *earlier* copy could still be admitted after an unlogged refusal. See [the next bug](a-join-in-doubt-was-called-refused.md).

**The cost.** Such a refusal takes one more round trip if the join was repeated, and waits while every round trip takes over 4 s. What peers say has changed.
