# A roll from one replica to three never settled

**How it showed.** The configuration says that the protocol's values may differ during a roll. But `decant roll` from `replicas = 1` to 3
waited for ever after its first node, even with `--despite`.

**The cause.** A node judged every member's log by its own setting. So to the first new node, each old node's log lacked two replicas, and
the cluster wasn't settled.

**The fix.** A log is judged by the number that its own node has announced. Status still warns that the nodes disagree.

**The test.** The story `a_roll_from_one_replica_to_three_settles_after_each_node`, which then loses a disk. The mutant is
`bug-others-lack-my-replicas`.

**What it costs.** Nothing.

**Second reading.** Read only, and nothing was found.
