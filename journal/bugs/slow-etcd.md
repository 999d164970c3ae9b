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

## No drain ended with answers of 1.8 s

**Found by** the case `a-slow-etcd-stops-drains`.

**Cause.** A claim was given 1.6 s at most, so each was renounced.

**Fix.** It gets twice the time of etcd's last answer, if that is more. The case then mostly failed earlier: 12 s after etcd had slowed down, the order was still refused. Each try had gone over a new connection, whose handshake
took as long again. The connection that is given up now makes the two slow reads. The drain then took 14 s, in two runs of two.

**Test.** `a_drain_ends_though_each_answer_of_the_directory_takes_two_seconds`. Only the case tests the quicker learning.

**Cost.** If an outage follows answers of over 0.8 s, the actors that it catches in a move wait twice that answer's time, which can exceed 2 s.
Its tester, a model, saw 3.6 s (tried-logs-3). That breaks promise 6, and was at first left open: with answers of 2 s, no claim can both be answered and be given up within 2 s. The old bug was worse, since it
paused players again and again, and ended no drain.
## An outage of a slow etcd held a move's actors too long

That argument was wrong, so tried-logs-3 is mended as far as an outage can be seen. It is true of one write, whose answer is late either way. But an etcd that is only far away
answers a stream of questions without a pause, and an outage ends that stream at once.

**Fix.** While a claim would get over 1.6 s, a node with a shard to give keeps three empty transactions under way, evenly spaced (`handoff/pulse.rs`). It stops no actor until they have
been answered for a whole round. After 1.6 s without an answer it asks the target to renounce.

**What was turned down.** A fixed 1.6 s of silence, doubled after each undone claim. An etcd with a slow disk answers in bursts, so each move would have stopped its actors once or twice in vain.
The first round measures those gaps instead, and half as much again is allowed. Nor would it do to renounce once the driver calls etcd unreachable: the simulator says that soon, but the real driver's deadlines have grown too.

**What stays.** If a working etcd is silent for 2 s at a time, nothing can tell an outage within 2 s. Nor does the source see an outage that only the target has: `known_issue_so_does_one_that_spares_only_the_source`.

**Test.** `an_outage_of_a_slow_directory_holds_a_moving_actor_for_two_seconds_at_most`, whose player waited 4 s without the fix. The tester's case now waits 1.6 s, also with answers of 2.6 s. The drain of `a-slow-etcd-stops-drains` took 17 s.

**Cost.** With such an etcd, a move begins two answers later, and its source adds three transactions for each answer's time.
