# `decant parked discard` dropped good letters that were only held up

**How it showed.** A tester of the operator's tools found it on real nodes, with no fault. Each of 200 wallets had one letter that no build knew, and three good payments behind it, whose handler took 100 ms.
After `decant parked discard --all`, 93 of the 600 payments never ran. `return` sent as many back.

**The cause.** Such an order gives each letter in line one try, and drops it if it is still there. The order frees many lines at once, so many turns are overdue, and the ration has further ones wait.
That wait was booked as a failed try. A letter's timeout could end it in the same way. And a timer or a result that was parked only to wait for the ration was dropped without any try.

**The fix.** A try that has to wait is no try: nothing is logged, the input is set aside as postponed, and no line ends meanwhile. After a move or a crash it is tried first anyway.
An order for all spares the timers and results that have had no try. The end of a wait now resumes only those that waited, and no longer tries every parked input.

**The tests** are three stories, for which the simulator's workers now have a ration: `an_order_about_parked_letters_spares_a_good_one_whose_try_has_to_wait`,
`an_order_to_discard_spares_timers_and_results_that_only_wait_for_their_turn` and `an_order_to_retry_outlasts_a_wait_for_its_turn`. The random seeds draw no such wait.
