# Nodes that were cut off, and kept etcd, stopped all garbage collection

**Found by** the tester of stress, a model; stress-6.

**The cause.** They joined again and again, and a round needed every member. Each of their dead runs also had all older objects spared.

**The fix.** A round goes on without a member that no shard names, if that is dead or its log has never had actors. Only its own objects are spared. A move's source keeps the pointers that it has sent, but a recovery's coordinator may die, so all
living members are still needed while a recovery is open.

**The test.** `garbage_is_collected_though_three_nodes_are_cut_from_all_others`.

**The cost.** Such a round takes 5 s longer.
