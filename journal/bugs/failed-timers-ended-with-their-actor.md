# Parked timers and results ended with their actor

**Found by** a reader of the promises, a model; weakened-38. Promise 1 lets only an operator drop a parked input, and the bounds had been given an exception.

**How it showed.** The handler of a payment's result panics, and the result is parked. The match then calls `cx.end()`, and the result is gone, with the only sign that anything was wrong.

**The cause.** An end kept only the letters that had come back, since only those name their life.

**The fix.** Whatever can't go back stays at the address, as such a letter does. No later life runs it unless an operator says `retry --earlier-lives`. Its reason marks it, so no stored layout changes.
It gives up its timer's number, since an import may bring that back, and an old log must still number its inputs as it did. A reset and a deletion are an operator's word, and drop it as before.

**What was given up on paper.** Refusing the end while anything is parked would let one bad timer keep a match open for good.

**Two leads that are no bugs.**

- `cx.cancel` drops a firing that is overdue or parked. The manual promises that a cancelled timer doesn't fire. The game has never seen that firing, so for it the timer is still set, and a late one would be the wrong answer.
- `on_delete` doesn't run if an input that waited for room ends the actor just before. That input came before the order, and had it not waited, the order would have found no actor either.
  A turn after `cx.end()` would see a state that the game has settled, and could pay its stakes out twice. To skip the input would lose it.

For the same reason an input that waits for room *behind* the one that ends its actor is dropped, as any result is that comes after an end.

A tester also read that a parked `on_leave` goes if a late copy of its session's join is admitted again. That is on purpose: the game, which has never heard that the session left, would else hear it while the session is open.
It gets one `on_leave` for the second stay. A game that counts its joins is then one off. This was not tried, and is unchanged.

**The tests.** The story `what_has_failed_outlives_its_actor_and_runs_in_a_later_life_only_by_order`, and `a_timer_that_has_outlived_its_actor_is_apart_from_a_later_one_of_its_number`.
The leads are shown by `a_cancelled_timer_does_not_fire_though_it_is_due_or_parked` and `an_actor_that_a_waiting_input_ends_ahead_of_its_deletion_gets_no_turn_after_that`.

**The simulator's judge** lets an input run in a later life only if its own life was over when an operator retried it. At first any retry would do, as a second reader, a model, found. A repeating timer that was retried in its own life could then have fired in a later one unnoticed.

**The cost.** An ended actor with such an input keeps a sleeping tombstone, and status names it, until an operator discards it. It counts against the next life's room for parked inputs.

## What a tester of the fix found

The tester is a model, and used real nodes.

- **A reset left the inputs of earlier lives,** against the manual; again-turns-3. It now drops them: `a_reset_and_a_deletion_drop_the_parked_timers_of_every_life`. An import that replaces nothing keeps them.
- **They shut their player out of later lives,** once 8 MiB had gathered at one address; again-turns-4. **That stays.** Not to count them would let one player pile up 512 MiB at each address by a timer that panics, and to drop them is the old loss.
  It takes a handler that keeps failing, status names the inputs from the first, and `decant parked discard` ends it. The test is `known_issue_a_new_life_sets_timers_however_much_earlier_ones_have_parked`.
- **An upgrade can bring back such inputs,** if their actor ended in the last seconds of the old version; again-turns-7. Its log is read by the new rule. They don't run, and are what the old version should have kept.
