# Nodes that stopped during the founding exited with 0, though the founder's log needed them

**Found by** the tester of the mended stops, a model; mended-stops-2.

**How it showed.** All three nodes of a new cluster got SIGTERM within milliseconds of its founding. Once those that had exited with 0 were replaced, the cluster didn't start.

**The cause.** A node that left before the founding took its disk for unneeded. The founding could win just afterwards, with that node as a replica. We saw this race while [mending the stop](a-stop-left-a-dead-log-behind.md), and wrongly guessed that it could cost only one replica.

**The fix.** The founding expects every replica of the founder's log to be alive, and waits until a dead one is replaced.

**The test.** `a_cluster_starts_though_all_nodes_were_stopped_while_it_was_founded`.

**What stays.** A segment that is asked for after the founding, and yet overtakes it, isn't covered. No turn has run by then.
