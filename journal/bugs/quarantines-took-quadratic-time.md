# Quarantines took the event loop time by the square of their number

**How it showed.** With 1,500 quarantines for each node made during an outage, every node used 6 to 11 s of CPU time when etcd came
back, and some were declared dead.

**The cause.** Each change of any quarantine copied all that the node had declared into a new map, and compared that with the old one.
All open writes were also sent again at each tick.

**The fix.** The view names the actors whose quarantines have changed, and only those are applied (`Host::set_quarantine`).
The view no longer keeps a second map of them. The writes wait in a queue, and 16 are under way at a time.

**The test.** `thousands_of_quarantines_are_written_a_few_at_a_time`, in `node/quarantine.rs`, declares 3,000 and answers their
writes one by one. It pins the number of open writes. It doesn't measure time, and it can't be run against the old code,
whose functions were others. With the limit on open writes taken out of today's code, it fails with
`assertion failed: open.len() < QUARANTINES_WRITTEN_AT_ONCE`. The other cause, the copying, is covered only by the run on real processes that first showed the bug,
with 6,000 quarantines. That now passes.

**What it costs.** Thousands of quarantines reach the directory in some hundred round trips, and no longer in one burst.

**Second reading.** It was read, and its unit test was run. That test pins the number of writes under way, and not the time.
