# An actor that was deleted for good was listed again

**Found by** the tester with a record of requests, a model; ledger-3.

**How it showed.** After 30 s, `decant actor list` had it as asleep, and status counted it.

**The cause.** It slept with the same row as a living actor.

**The fix.** It sleeps as a tombstone that is never due. One that an earlier version has put to sleep is listed until it next wakes.

**The tests.** `an_actor_that_is_deleted_for_good_sleeps_as_a_tombstone`. An older test of real nodes waited for the word "asleep", and so demanded the bug. It now sees the sleep in the node's ranking, and demands "ended".
