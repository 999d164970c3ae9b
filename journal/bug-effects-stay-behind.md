# An effect that keeps panicking stays behind on each node

**This is not mended, and no fix was built.**

**How it shows.** A tester of the core saw it by reading. An actor with an effect that always panics moves, and its old node goes on trying that effect beside the new one
(`known_issue_an_effect_that_keeps_failing_is_given_up_by_a_node_that_its_actor_has_left`). Effects run at least once and keep their keys, so no answer is wrong. But each copy keeps its work in
memory, and the old node's status names it.

**The cause.** Nothing tells the driver that an effect is no longer its node's.

**What a fix needs.** The driver must give an effect up between two tries, and only once its actor is sure to start it again elsewhere, also if the shard is handed back. A mistake there loses the effect.
