# No group moved to its pool while any node drained

**Found by** the studio's tester, a model; studio-6.

**How it showed.** One plain client kept the drain of an unrelated node going. Matches that started meanwhile stayed outside their empty pool, and would have for a whole roll.

**The cause.** Pools waited for calm, as the evening of shares does.

**The fix.** Groups go to their pools during drains, once the burst of requests to drain has ended. Evening out within a pool still waits, and so does all during a recovery.

**The test.** `a_match_moves_to_its_pool_while_another_node_drains`.

**The cost.** A group may go to a node that the roll drains next, and so move once more.
