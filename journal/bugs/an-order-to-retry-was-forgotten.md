# An order to retry parked letters was forgotten, or ran more than it named

**How it showed.** A tester of replayed kinds read that a visit which is taken back drops an operator's retries. Two stories then showed more.

- `decant parked retry` is answered after one visit, and the tries can take many. After a crash, 15 of 16 letters stayed parked, though the order was said to be done. A move, a visit that was
  taken back, a lift and the end of any bar did the same. It hit only the letters that need an order: those that may have run, and those that have come back to an earlier life.
- The admin API takes `only` with `retry`, as its own example does, and ran all 16. So a letter that had run already could run twice, though the operator had named another.
  A tester of the operator's tools found that too, and read that a `discard` with `id` in place of `only` drops all inputs. Such a request is now refused.

**The cause.** The order was only a list in memory, which each "try all again" replaced. [That of `return` and `discard`](an-order-about-parked-letters-was-forgotten.md) had been mended alone.

**The fix.** The order is logged, and marks the inputs that it means. A mark ends with that input's try, or with the actor's life.

**The tests** are the stories `an_order_to_retry_many_parked_letters_outlasts_a_crash` and `an_order_to_retry_one_parked_letter_runs_no_other`.

**What it costs.** A new sort of entry, and a byte for each parked input. So the log and the peer protocol have new versions.

**The chores** of a visit that is taken back are dropped too, and by reading that does no harm. A restored actor tries its parked inputs, sends its letters and effects again, and has its export asked for anew.
A sweep, a roll call and a rest come with the next sweep, and a snapshot is still due after the next visit.

**The first fix heeded `only` in part.** A second reader ran the tester's case again, and all five parked timers still ran: `only` chose just among the inputs that need an order. Now
such an order has that one input tried. The others are still tried whenever their actor is loaded. `an_order_to_retry_one_input_has_no_other_tried_and_passes_no_letter_in_line` shows it.
