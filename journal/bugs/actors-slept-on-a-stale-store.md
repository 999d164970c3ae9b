# Actors fell asleep on objects that their node knew to be lost

**Found by** a tester, a model.

**How it showed.** Status named a stale store while 200 idle actors were awake and whole. `accept-store` came 45 s later, and all 200 were gone.

**The cause.** An actor whose last snapshot was uploaded before the swap needs no upload to sleep. Only moves asked whether the store was stale. We had [wrongly thought](../stale-store.md#accepting) that every sleep follows an upload.

**The fix.** When a node finds its store stale, every image in memory forgets its place, and so does each that arrives meanwhile. No path can then drop one: not sleep, crowding, paging out, the shelving of halted actors, or a move. The guard for moves is gone.

**The test.** `a_node_that_knows_its_store_to_be_stale_lets_no_actor_sleep_on_it`.

**What is left.** An actor can still fall asleep before its node has noticed. That takes one checkpoint on a busy node, and up to 30 s on an idle one.

**The cost.** If the original store comes back, the awake actors are uploaded once more.
