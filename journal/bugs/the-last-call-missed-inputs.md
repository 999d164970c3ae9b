# Inputs that waited for room were still lost at their actor's end

**Found by** the tester of the operator's tools and the tester with a record of requests, both models; tools-1, tools-2, ledger-1 and ledger-2.

**How it showed.** While a receiver was backlogged, a match's clock ended it in its eighth firing, and a result and a timer vanished that had come five seconds earlier. `decant actor delete` dropped all that waited.
And an `on_away` that waited never ran before a `cx.end()`.

**The cause.** The last call went by the numbers of parked inputs. All firings of a repeating timer share the first one's number, missed news of presence has none, and a deletion made no such call.

**The fix.** One file, `actor/last_call.rs`, says what waits and in which order it runs. An input whose place isn't sure goes last if it would end the actor. It is put off only once, so two such clocks can't wait for each other.
A deletion makes the call first, over several visits if need be. Of a tester's leads, an export now has a timer that waits for room. `cx.cancel` still drops a firing that waits, as it does one that is merely late.

**What was given up on paper.** A number for each firing would grow without bound, and would change what old logs mean.

**The tests.** `so_it_does_before_a_later_firing_of_an_earlier_clock_ends_it` and `and_so_does_an_absence` in `kit/backlogs.rs`, `what_waits_for_room_runs_before_a_deletion` and `an_export_has_a_timer_that_waits_for_room`.

**The cost.** An input that came after the ending firing may now run before it. A deletion still drops an input that has to wait for overdue turns, since no fault of the game's may prevent one.

**The last call could go on for ever,** as found by the tester with a record of requests, a model; record-2. The ending letter went back to its queue, and after a letter the timers have their turn.
If the undone turn was longer than a clock's period, another firing came to wait each time, and each was sent past the backlog's limit. Now the ending input's queue goes first after the call.
The test is `the_input_that_ends_an_actor_runs_right_after_its_last_call`.

**An expired or repeated deletion made the call too,** as the same tester read. That lost nothing, but sent what waited past its backlog for an order that must have no effect.
The test is `a_deletion_that_has_expired_sends_nothing_past_a_backlog`.

## Two later leads

The tester of the operator's tools, a model, read both in the code.

**An export left out the waiting firings of a repeating timer.** It had only the next firing, so after an import a daily payout lacked a day. Such a timer is now exported as overdue. Like any that is, it fires once at the import,
however many firings waited, and counts its periods from there. A second timer for the waiting firing would have kept the beat, but `cx.cancel` would have missed it.
The test is `an_export_has_a_repeating_timer_as_overdue_if_a_firing_of_it_waits_for_room`.

**A reset drops what waits for room. That is no bug.** A reset is how an operator gives up a state that is wrong or can't run, so it must run no handler on that state, and send nothing from it. It drops timers that are due
and the results of running effects in the same way, and letters that can go back do. `decant actor delete` is the order that makes the last call. The manual only said "as `cx.end()` does", and now says this.
