# One player filled a pool with its own members

**Found by** a tester, a model; guards-4.

**How it showed.** A player joined its own seat beside 1,100 matches that didn't exist. Each seat became a shard in the matches' pool, and no real match got there.

**The cause.** Any awake actor of a group wished it into the pool of its anchor's kind.

**The fix.** Only the anchor does, while it lives and is awake. A living anchor that sleeps isn't enough, or the player would name old matches.

**The test.** `a_member_takes_a_place_in_a_pool_only_beside_an_anchor_that_is_awake`.

**The cost.** Members that go on while their anchor sleeps, or after its end, run outside the pool.
