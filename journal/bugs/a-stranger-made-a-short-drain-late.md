# A connection without a hello made a short drain late

**Found by** a tester of the fixes, a model; again-clients-3.

**How it showed.** With a plain client and one silent connection, a drain of 5 s took 5.4 s.

**The cause.** The last plain client is cut an eighth before the deadline. Only then began the second that an empty node waits for the last handshakes and goodbyes.

**The fix.** That wait takes at most half of the time that is left. The other half is for the directory's write.

**What was rejected.** No wait at all in the last call: it also lets the goodbyes to the clients that were cut get out.

**The tests.** `the_entrance_closes_before_a_deadline_that_is_near`, and the case `a-stranger-makes-a-short-drain-late`.

**The cost.** In the last 2 s before a deadline, a slow handshake or goodbye has less than its second.
