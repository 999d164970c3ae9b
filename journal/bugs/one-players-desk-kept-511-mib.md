# One player's desk kept 511 MiB

**Found by** the tester of access, a model; access-5.

**How it showed.** A player made calls with new keys for large, late answers, and hung up.

**Cause.** A running call counted as 100 bytes, so 10,000 could run, and every answer must be kept.

**Fix.** A player may have eight calls with keys under way. So its desk passes its limit by eight answers at most.

**Test.** `a_player_has_few_calls_with_keys_under_way_and_those_that_are_cut_off_may_have_run`.

**What is left.** Backends have no such bound, since calls that wait at one halted actor would then stop all payments.

**The fix let one stopped actor keep a player from all others,** as found by a tester of the fix, a model; mended-store-4. A call now counts for a minute: `calls_that_have_long_waited_keep_a_player_from_no_others`. So a stopped actor can gather eight more answers in each minute.

**That was bounded later.** A player may have eight unanswered calls with keys at one actor, however old they are, and 32 in all: `calls_that_have_long_waited_are_bounded_at_each_actor_and_in_all`.
So its desk passes its limit by 32 answers at most, and only four stopped actors with eight calls each keep it from others. Backends stay without such a bound.

`known_issue_a_desk_that_is_nearly_full_takes_one_call_at_a_time` shows what is left. An answer may have 4 MiB and a desk 1 MiB, so to reserve room for answers would leave a player one call at a time, and one stopped actor would keep it from all others.

## Why the rest stays

An answer's size shows only once its call has run, and it must then be kept. So a strict limit must reserve 4 MiB for each running call. A player's 1 MiB would allow none, and each desk of a backend 32,
so that the calls which wait at one halted actor would stop all payments. Two other ways were worked through, and not built.

- To count a running call at the size of the desk's largest answer so far. The first wave has no answer yet, and that is the attack.
- To drop the answers beyond the limit, and give their repeats 504. That trades a bounded excess, or a backend's parked answers, for a lost answer.

For a backend, the test is `known_issue_a_desk_has_room_for_the_answers_of_all_calls_that_it_lets_run`.
