# Nodes behind a relay noticed a full etcd late

**Found by** the tester of stress, a model; stress-7.

**How it showed.** 21 of 30 nodes needed over 3.5 s.

**The cause.** A node without a watch looked for etcd's alarm only every 10 s. A look that failed also counted as no alarm.

**The fix.** All nodes look every 2 s, and a failed look changes nothing.

**The test.** `a_node_without_a_watch_notices_a_full_store_within_three_seconds`.

**The cost.** With 1,000 nodes, etcd answers about 320 more requests for its status a second.
