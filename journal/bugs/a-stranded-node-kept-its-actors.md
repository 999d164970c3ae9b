# A node without the store and etcd kept its stopped actors

**Found by** the simulator's lasting faults; known-23.

**The cause.** Without the store its log fills, and without the directory no actor can leave. It answered pings, so nobody gave it up.

**The fix.** It restarts itself once its log is full, if its neighbours have both and two other replicas of its log live. The others then recover its actors. `protocol.self_emptying = false` turns that off.

**The test.** `the_actors_of_a_node_without_the_store_or_the_directory_go_on`, which was expected to fail.

**The cost.** It is a crash, so that node's clients reconnect.

**What is left.** If it has etcd, and the others lack room, its actors still stop. A restart would force them on nodes that have said that they are full, and could end those for lack of memory.
