# Many recoveries at once starved their own cluster

**Found by** the tester who checked a record against the promises, a model.

**How it showed.** 120 nodes with 600,000 actors on four cores stopped in order, and started on empty disks. After 14 minutes 107 dead nodes were still listed, etcd was unreachable, and every target was "busy".

**The cause.** The same on four shared cores took 210 s, and its logs showed why. The 120 nodes need about two and a half cores when idle, and the recoveries took the rest, so etcd answered in 7 to 9 s.
A node without etcd declines every shard, and each decline made more work.

| in that run | why |
| --- | --- |
| 432,000 offers, of which 2,000 were taken | A declined shard was offered again at each tick, and at each change of the view. |
| 940 recoveries of 120 nodes | While nodes start one by one, a dead node's coordinator changes often, and each went on for ever. One whose targets were busy also called three others in. |
| 961 shards, from 202 | A shard was cut into sixteenths if its target had just declined another. |
| 1,978 copies for 639 shards | A target is silent while it waits for its claim. It was given up after 2 s, however often that had happened. |

**The fix.** Each repeat is later or more patient than the last, and only one node repeats.

- A declined shard waits for a quarter of the time since one last opened, and for 1 s at most.
- A recovery that has opened nothing for ten seconds ends, if another node should coordinate it. Busy targets call no stand-in.
- A node without etcd cuts no shard.
- A shard whose target took it and fell silent gives the next twice as long, up to 32 s.

**What failed.** Two ways round a target that keeps declining had worked only by that noise. A restarted node that had lost etcd was passed over only if the view changed within 50 ms of its answer, and a player waited 15 s in place of 7.
It is now passed over after 1 s. And the last node of a build was waited for anew for ten seconds whenever another had taken a shard, which the stand-ins had hidden.
`a_recovery_turns_to_another_build_if_the_last_node_of_its_own_keeps_refusing` showed that. A recovery now remembers such a node.
The first stories cut etcd off at the first offer, and showed nothing, since every claim had won before a node noticed.

**The tests.** `recoveries_that_all_targets_decline_add_little_work` has 160 offers in ten seconds, and had 5,200. `nor_do_those_of_nodes_that_start_one_by_one_beside_a_slow_directory` has about 190, and had 1,400.
Both check every message afterwards. `a_dead_node_is_recovered_though_its_next_run_loses_the_directory` guards against the first failure above, and passes without the fix.

**A later change.** The second story's count had a long tail, and some draws passed its limit of 800. In those, four or five coordinators offered one dead node's shards side by side, each for its ten seconds.
One that has been replaced now ends once its targets have failed it for a second. Over the same 40 seeds, the worst count fell from 740 to 417, and the median from 241 to 197.

**On real nodes,** 60 with 30,000 actors on two shared cores recovered in 26 s with 3,100 offers, and without the fix in 72 s with 56,000. That is one run each, on a busy machine. The 120 nodes weren't run again.

**Was data lost?** Both of those runs exported every actor afterwards. The tester's own data is gone, and its checker took an actor that gave no answer for an empty one.

**The cost.** A recovery that has waited notices up to 1 s later that a target is ready. A target that hangs at its claim a second time is given up later.
