# An export or an import couldn't finish over a modest link

**Found by** the tester of calls, jobs and imports, a model; services-10.

**How it showed.** An export of 48 MB over 20 Mbit/s failed with no actor, and so did an import of 16 MB over 3 Mbit/s.

**Cause.** The client timed each exchange as a whole.

**Fix.** It times silence. An export reminds each node of its cut while a page is on its way. An import whose order has expired on the way gives a longer one.

**Test.** `an_answer_may_take_long_as_long_as_it_keeps_coming`.
