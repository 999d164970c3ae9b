# A node that waited for the founding needed etcd to stop

**Found by** a tester of the fixes to stops, a model; the case `unfounded-nodes-need-etcd-to-stop`.

**How it showed.** It ended at its deadline, with 1, and said that its disk was needed.

**The cause.** It exits with 0 only once its view shows its death, since a founder may count on its disk.

**The fix.** Without the directory it exits at once if it isn't founding, and no batch on its disk has a record of a shard. No founding was then committed by that disk.
Asking for an empty disk failed: waiting nodes already keep each other's empty logs.

**The test.** `nodes_that_are_too_few_to_found_a_cluster_stop_without_the_directory`.

**A related test.** The seed of a stalled founding (known-24) passed either way. `a_cluster_is_founded_whenever_its_first_node_loses_the_directory` replaces it, and cuts that node off at each of 200 moments. It passed without a change.

**The cost.** The next nodes must find out that this one is dead.
