# Two zones that had lost only each other killed each other's nodes

**Found by** a tester, a model; the case `two-zones-kill-each-other`.

**How it showed.** All nodes reached etcd, the third zone and the players. Nodes of the two zones were declared dead again and again, and their players reconnected each time.

**The cause.** Two watchers decide a death, and both could be in the zone across the cut. A third watcher's word didn't count against two. Each new run has a new id, and so changed who watches whom.

**The fix.** A watcher that misses two pongs also asks for the node through its other watchers and the replicas of its log. The node answers only while its log commits, and that answer ends its silence. A node that can't commit
is still given up, since its actors must be recovered. A refused dial counts only once that question has had a tick, since a firewall between the zones refuses too. Mail takes its detours, and tries the replicas if no random node helps.

**What was rejected.** Random witnesses find the third zone only by chance, and cost new links at each death. Believing a refusal until the first answer would have left a cascade: each death makes new pairs of watchers.

**The tests.** `two_zones_that_lose_only_each_other_give_up_no_node` and the next story, in `sim/src/scenes/zones.rs`.

**The cost.** A killed process is declared dead 100 to 200 ms later. A silent one costs no more time. Two new messages between peers.

**The fix bred a bug,** which a tester of the fixes, a model, found as tried-fronts-2. A node that reached only its replicas now lived on, heard no witness of the nodes that it watches, and after 8 s declared one dead by itself.
A watcher now asks through its own replicas too. The test is `a_node_that_reaches_only_its_replicas_gives_up_no_other`.

**And it had a gap,** which the same tester found as tried-fronts-3. A drained node has closed its log and a new one has none yet, so neither had the lease without which a node didn't answer. Both were declared dead.
The lease matters only for what would have to be recovered, so a node without shards, doors or moves now answers without one. The test is `nor_do_they_give_up_a_node_that_drains_or_one_that_starts`. It costs nothing.
