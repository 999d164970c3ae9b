# One player's desk kept 511 MiB

**Found by** the tester of access, a model; access-5.

**How it showed.** A player made calls with new keys for large, late answers, and hung up.

**Cause.** A running call counted as 100 bytes, so 10,000 could run, and every answer must be kept.

**Fix.** A player may have eight calls with keys under way. So its desk passes its limit by eight answers at most.

**Test.** `a_player_has_few_calls_with_keys_under_way_and_those_that_are_cut_off_may_have_run`.

**What is left.** Backends have no such bound, since calls that wait at one halted actor would then stop all payments.
