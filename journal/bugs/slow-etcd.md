# An etcd whose writes took over 0.7 s counted as down

**How it showed.** Each sync of etcd was made 0.8 s slower, and a node died. Its actors were still down after 60 s, and went on only when etcd
was quick again.

**Cause.** Every transaction and every probe had a fixed 700 ms. A write landed, but no try of it ever learnt that.

**Fix.** A transaction that misses its deadline runs on for up to 5 s, only to be timed, and so does a read after a probe that got no answer.
After two slow answers, of which the second was asked for after the first had come, all deadlines grow by twice that answer's time, for 10 s.
The calls that a single stall has held up count as one, so a pause of etcd doesn't make the next outage slower to notice.

Reporting a late outcome beside the `Unknown` was rejected. It would not help an operator's ban or a node's admission, which take one outcome, and
the protocol would repeat each write every 700 ms on an etcd that is already slow.

**Tests.** `an_etcd_that_takes_a_second_for_every_answer_is_waited_for`, in `directory/tests/directory/etcd_faults.rs`, which without the fix
fails with "no outcome was known"; and the unit test in `etcd/slowness.rs`.

**Cost.** An outage that follows within 10 s of such slowness is noticed up to 5 s later.

**Second reading.** Read only. Nothing was found.
