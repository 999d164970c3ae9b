# A query by HTTP needed a sleeping actor, and hung while the store was down

**Found by** a tester, a model; pressure-6.

**How it showed.** A backend had queried before, and had then been idle. In an outage of the store, its queries and calls without a key got no response for 130 s.

**The cause.** They went through the deduplicators that keep its keys' answers, which sleep in the store. Nothing bounded the wait for that join.

**The fix.** They have deduplicators of their own. One that keeps nothing sets a timer when it falls idle, which keeps it from sleeping, and ends a second later. The gateway gives up the join of any call after 60 s, which is a 504.

**What stays.** A player's calls still need its one deduplicator, which counts the actors that it has called in the hour. In an outage they now get the 504.

**The test.** `a_backends_queries_and_calls_without_a_key_need_no_store`, and `a_call_waits_for_its_deduplicator_no_longer_than_for_an_answer`.

**The cost.** Up to 64 more actors for each backend that calls. A call without a key often starts one, and the timer is one more turn.
