# All nodes exited with 0, though a crashed run's log was still needed

**Found by** the tester of the core, a model; core-1.

**How it showed.** One node was killed and restarted, and then all got SIGTERM. All exited with 0. On new machines 34 to 47 of 200 actors stayed stopped, and a salvage lost acknowledged turns of each.

**The cause.** A stop of all nodes looked only at the living, and turned recoveries off. A node's own last checkpoint alone decided its exit code.

**The fix.** Nodes that were all told first finish their recoveries, and cancel their drains for that, since no shard goes to a draining node. They give up on that 15 s before the deadline, and save their own actors.
The exit code comes from one place: the first view that shows the node's own death. No log can choose it after that. It exits with 1 if a shard counts on a dead run that isn't saved, or if it keeps a replica of a living one.
A node that has yet to join exits by the same rule, unless it has asked nothing of the directory and its disk is empty. A newcomer no longer chooses a saved node as a replica.

**The test.** `nodes_that_all_stop_first_recover_one_that_has_just_crashed` and `the_disks_are_kept_if_a_node_dies_while_all_stop` fail without the fix. The simulator now empties a disk after every such exit with 0, in all seeds.

**What else it found.** In one seed of the first story, nobody ever declared the crashed node dead. The others had no shards, so their drains had closed their logs, and only nodes with a log watch. A node that stops now keeps its log while too few others are active and it keeps a replica that a shard needs.

**The cost.** Beside a dead node that can't be recovered, a stop of all takes until 15 s before `stop_within_ms`, and ends with 1.
