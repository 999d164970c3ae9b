# A node on another store said that it was safe, and came back

**How it showed.** A tester of the operator's tools read it in the code, and a story then showed it. A node that finds itself on a copy of the store drains without an order. It then said "safe to switch off", and
`decant_drained` was 1. But it takes actors again as soon as its mount is right, perhaps just as its machine is switched off.

**The cause.** That drain was reported as any other, though its cordon doesn't last.

**The fix.** A drain is reported as safe only if its cordon lasts. An empty node on a copy says what to do, and is safe at once after `decant drain`.

**The test** is `a_node_on_a_copy_is_safe_to_switch_off_only_by_order_and_then_stays_so` in `testing/sim/src/scenes/storage.rs`.

**The simulated operator didn't do as it was told.** Seeds 40222538 and 40223738 then ended with "in a lasting fault, a drain doesn't end". In the first the node refused the order since it hadn't joined,
and in the second it was killed after it. Either node drained itself because it was on a copy, and then had no store for a new proof. It asked for `decant drain`, as it should, but the operator repeated
its order only to a node that didn't drain at all. It now repeats it here too, unless that run of the node has taken one, so a node that forgets an order still fails. No check or limit changed.
The story is `a_node_that_missed_its_drain_order_and_lost_its_copy_of_the_store_is_safe_after_another`.
