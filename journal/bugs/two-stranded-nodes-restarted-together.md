# Two stranded nodes restarted together, though one kept the other's log

**Found by** a tester of the fixes of liveness, a model; tried-fronts-6.

**How it showed.** Two nodes of five lost both etcd and the store. Both restarted once their logs were full, so that others could recover their actors. Some 20 to 30 of 100 actors stayed stopped, and status offered a salvage.

**The cause.** A node that has restarted without etcd can't join, so its disk answers no seal. Each of the two counted on the other's, by a view that no longer changed.

**The fix.** A stranded node tells the writers whose logs it keeps. One that lacks etcd itself then replaces that replica, by the proxies and the backfill that it would use for a dead one.
It restarts only once every segment, by its own record, has two other replicas that nobody has called dead or stranded. So both logs move to the healthy nodes, and then both nodes go.

**What was turned down.** To restart only if all replicas have etcd would have ended the wrong advice, and freed no actor. An order by ids needs the second node to learn when the first is recovered, which its view never shows.
The warning of a node that stops without a drain never expires, and has real-time actors saved at every turn.

**What stays.** With fewer than two healthy nodes neither restarts, and their actors wait for etcd or the store.

**The test.** `so_do_those_of_two_such_nodes_though_one_keeps_the_others_log`. Without the fix one of its two actors never answers.

**The cost.** The peer protocol has one more message. Such a log is copied once.
