# An upgrade stranded data that only 0.1.0 could finish

**Found by** the reader of the known issues, a model (known-26), and the tester of the operator's tools, a model (operator-8).

**How it showed.** An actor that a crash of 0.1.0 had left with turns to replay halted after the upgrade, and 0.1.0 could no longer start. One new node beside a running cluster of 0.1.0 locked that out too.

**The cause.** A node wrote two things that 0.1.0 can't read before it knew whether that release was done: a frame on its disk, and its shapes in the directory.

**The fix.** A folder of an earlier format gets no write until the node has joined. Before it writes its shapes, a node asks each live member of another peer protocol whether it runs.
If only members of 0.1.0 are listed, it reads its replicas of their logs, with their indexes and awake actors, and notes in the directory how many actors have turns to replay. All nodes wait for the findings of every replica, go by the longest, and so refuse together.

**What was rejected.** Looking only at the disk misses turns that a checkpoint has uploaded. Letting each node decide alone is worse than the bug: a node with clean replicas joins and locks 0.1.0 out, while the others refuse.
0.1.0 leaves no record of a clean stop.

**The tests.** `a_cluster_of_format_8_with_turns_to_replay_is_left_to_its_release` uses a cluster that 0.1.0 really left, and `a_node_is_refused_beside_one_of_another_peer_protocol` covers the visit.

**What is left.** A cluster that an earlier commit has already upgraded keeps its halted actors. A running old node whose admin port can't be reached isn't noticed.

**The cost.** An upgrade from 0.1.0 waits until a node of every replica's name has started, and reads the awake actors' objects three times. A member's record has one more field.
