# An effect's result of over 4 MiB was thrown away

**How it showed.** An effect returned 5 MiB. The actor never heard of it. What was parked was an empty body, with "IO error while reading marker", so
no retry and no release could run it.

**The cause.** The node emptied the body, since no message may be that large, and still counted the effect as done.

**The fix.** A result may have 8 MiB, which is what mail already carries for an ask with its two bodies. If it has more, or
[wouldn't be read again](values-that-do-not-come-back.md), the actor gets its work back through `HandleUndelivered`, with the reason and the effect as the sender.
To the protocol that is an ordinary result, so it comes once. If the kind has no such handler, the result counts as a panic of the effect. The effect then stays
unfinished through moves and crashes, status names it with both remedies, and a release with either of them finishes it.

**What failed on the way.** The first fix had only that last part, so an actor could never hear of such a result, and the first case went on failing.
Parking the work in place of running it again was dropped: the result would be gone, and to start the work anew gives it another key.

**The tests** are in `testing/e2e/tests/node/stuck_turns.rs`: `an_actor_gets_the_result_of_its_effect_or_hears_that_it_is_too_large`,
`a_result_that_is_too_large_is_named_if_its_actor_takes_no_work_back` and `an_effect_whose_result_is_too_large_runs_again`. The effects of the last two
returned 5 MiB, and now return 9. The first case holds unchanged.

**What it costs.** A result of 8 MiB holds up its node's other turns until it is committed, if its kind is replayed or its turn fails, as so large an ask does. No format
changed. A build from before the fix parks the work that comes back.

**Second reading** of the first fix. On real processes of a development build, status named the effect with its size, nothing was parked, and after a crash a node that
returns less delivered the result once.

**Second reading** of the second fix, and of its test through a move and a crash. Returned work has at most 4 MiB and a bounded reason, so it always fits. It is an ordinary result to the protocol, so it is dropped if its
actor has ended, and parked if the next build has no handler for it. The test's sum shows a result that is lost or counted twice. I found no fault.
