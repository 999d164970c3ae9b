# One full node made a cluster look settled while a sound one was empty

**Found by** a tester of the fixes, a model; mended-store-9.

**How it showed.** One node was at its `max_actors`. A new node joined, and all said "settled" before it had any actor.

**The cause.** [The mark of a node that keeps its surplus](a-rollback-never-settled.md) held whoever had refused, and until the next move.

**The fix.** A refusal counts only once every node that lacks shards has refused. The mark names the living members by their checksum, so it ends when one joins or dies.

**The tests.** Both stories of an old newcomer now add a sound node, which must have its share once the cluster has settled.

**What it costs.** After each step of a roll, the givers try again before the cluster settles.

**It came back** with `roll --no-restart`, as found by the tester of the operator's tools, a model; tools-7. An excuse lasted until the set of living nodes changed, which a drain and an uncordon don't do.
It now goes by the nodes that take actors, and ends whenever those change. The test is `a_full_node_is_no_reason_to_leave_an_uncordoned_one_empty`. A first one, with an old node in place of the full one, passed without the fix.
