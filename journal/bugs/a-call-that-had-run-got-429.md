# A call that had run got 429

**Found by** the tester of the edge, a model; edge-4.

**How it showed.** A call waited for its answer, and its connection had to make room for another. Its status said that it had not run.

**Cause.** The status followed from the failure's code alone.

**Fix.** The door notes how far a call has come. An error after its login, or a close after its join, gets 503. That includes a ban, whose exception the page no longer needs. The command, too, says that a call may have run if a door refuses its repeat.

**Test.** `a_player_has_few_calls_with_keys_under_way_and_those_that_are_cut_off_may_have_run`.
