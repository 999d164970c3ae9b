# A node that alone lacked the directory stopped for good once its two replicas had restarted

**How it showed.** The second reader of the simulator added [a lasting cut of one node from the directory](../simulator.md#faults-that-last), and five of the first 739 such seeds failed. The node's replicas
died or restarted, and its log never committed again, though all other nodes were well. Nobody gave it up, since it answered pings. In two seeds a drain waited for it too.

**Cause.** Only a draining replica offered to choose replicas for such a writer and to make its writes. A dead one offers nothing, and the writer didn't even hear of the death.

**Fix.** The nodes that ping it know from its pongs that it lacks the directory, so they make the same offer. An offer names the replicas that are dead, and the writer replaces those, and any that it finds slow.

**Test.** `a_writer_without_the_directory_goes_on_though_both_its_replicas_restart`, in `scenes/replicas.rs`, which failed before.

**What failed on the way.** At first the writer had to find the dead replicas slow by itself. But once all the neighbours in its old view were dead, it took its own network for slow, and waited ever longer.
It also took any offer from a replica as a wish to leave, and opened a segment twice a second.

**What is left.** A node that is given up while it lacks the directory can't join again, and so counts as a machine that is gone.

**Cost.** Such a node gets up to six more small messages a second. The peer protocol has a new field.
