# Bugs that fault tests found

- **Racing dials superseded the winner.** Under CPU load `every-key.toml` counted thousands of reconnects: two dials said hello to one node, which closed the older just as the client chose it. Now only the first to open says hello. Tests: the two cases on hello in `clients/conformance/connecting.script`.
- **A crash late in an upgrade halted actors for good.** When the last node of the old version died, a new one replayed its turns, got other answers, and halted those actors as not deterministic; and nothing moves back to an older version. Now the new node refuses the shard, which waits for a node of the old version, and `decant status` says so. The price is that the shard's other actors wait too. Test: `turns_that_only_the_old_version_can_replay_wait_for_it_when_its_last_node_crashes`.
- **A half-upgraded cluster never settled**, which `decant roll` waits for. It wanted even shares, but a newer node can't give its surplus to an older one. Now only differences that a move could remove count. Test: `a_cluster_settles_though_a_newer_node_cannot_give_its_surplus_back`.
