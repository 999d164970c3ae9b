# Two seconds of trouble at the last node of a build left replayed actors waiting for an operator

**How it showed.** A tester of [an earlier fix](a-drain-left-a-dead-node-without-its-build.md) drained one of a roll's last two old nodes, killed the other, and took etcd from the first for 2 s. Some 30 of 200 replayed actors then waited for good for
the old build. The one process that could have replayed them said that it was safe to switch off.

**The cause.** A recovery passes over a draining node that is in trouble, so that the actors which can run anywhere needn't wait. It can't tell those from the others, since only a loaded image shows that. Their new owners send waiting actors only to active nodes.

**The fix.** They now send them to a draining node too, one by one, if no active one has their build. That replays each and hands it on as a state. Its drain waits for 3 s after the recovery, and after each such offer, which it hears even while it can take nothing.

**What was turned down.** Undoing the earlier fix would stop all of the dead node's actors for 12 s again, and trouble that lasts longer would still leave these waiting.

**The test.** `that_node_takes_the_actors_that_wait_for_its_build_before_its_drain_is_safe`, in `sim/src/scenes/releases.rs`, which failed before.

**What a tester of this fix found.** A drain gave this 30 s at most, since an actor whose replay fails would come again and again. With 3,500 actors it said "safe" when half were done. That time now counts from the last new actor
(`a_drain_replays_waiting_actors_for_as_long_as_new_ones_come`). A node takes some 50 a second, so thousands can make it miss its deadline.

The same tester then put 600 actors whose replay fails beside 110 sound ones, and 12 of those were left waiting. An owner always offered the lowest id, also if that had just come back. It now offers the one that has waited there longest
(`actors_whose_replay_fails_keep_no_others_from_that_node`, which failed before). To offer each only once was turned down, since a sound one can come back too, if that node's store was away. The story makes replays fail on purpose, and only there does the judge accept that.

**What it left.** A drain didn't wait for an owner that took over 3 s to load the first of them. That was [mended later](a-drain-did-not-wait-for-a-slow-owner.md).

**The cost.** Such a drain takes 3 s longer after a death, or after an outage of the directory. The peer protocol has a new purpose for a move.
