# Shorter heartbeats began up to 24 s late

**Found by** a tester, a model; libraries-10.

**How it showed.** A client asked for heartbeats every 20 s, and then for one every second. It got none in 10 s.

**The cause.** The edge planned a look only if the connection had had no interval.

**The fix.** It also does so if the new interval is shorter.

**The test.** `a_shorter_interval_counts_at_once`.

**The cost.** None.
