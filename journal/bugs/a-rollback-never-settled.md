# `decant roll` couldn't take a release back, since the cluster never settled

**Found by** the tester of the known bugs, a model, from a failure of `make test`; known-52.

**How it showed.** A release had added an inner field, and three awake actors used it. The roll back stopped after its first node, and status had no problem.
`a_release_that_added_fields_rolls_back…` failed now and then, when its one such actor lay in the shard that was offered first.

**The cause.** The old build refuses a shard with an actor that it can't run. The balancer always chose the same shard again, and `settled` demanded even shares
whatever became of the offers. A node at its `max_actors` kept a cluster unsettled in the same way.

**The fix.** The balancer passes over the shards that a target couldn't take, until no other is left. After two such refusals in a row, it writes `keeps_surplus` into its standing,
and its surplus no longer counts against `settled`. It goes on trying, and the next move takes the mark back. Canaries follow the same rule.

**What was turned down.**

- To split each such actor off costs a refused move and a shard for each, and all of a node's 12,000 actors may use the field.
- Never to balance towards a lower version needs no mark. But it would leave an old node empty in the usual rollback, in which no actor has outgrown it.
- A mark after the first refusal would let one actor make a cluster look settled before it is even.

**The tests.** `a_cluster_settles_though_an_old_node_can_run_hardly_any_of_its_shards`, in the simulator's `rollbacks.rs`, failed with "the cluster doesn't settle".
Its neighbour demands that one such actor costs the old node nothing of its share. That one passed before too, with its ten seeds. No story had combined balancing with an actor that has outgrown a build.

**What it costs.** A roll may now go on while shares are uneven. Its next drain fills the emptiest node anyway.
