# A move that was undone lost an effect's result, and a death didn't end the wait for one

**How it showed.** Seed 511031316, at b02187b7: an effect ran again 5 s after it had ended, when the cluster was at rest. [The audit](../audit.md#after-threads-and-views) had seen a result come 5.01 s after a node's death.

**The cause.** A result is posted once, by the best route. The source's view showed the target's claim, so the result went there. The target then gave the move up, and dropped its mail. In the audit's case
the new owner waited out its 5 s, since it didn't know which node it was waiting for.

**The fix.** A node that still has the shard gives the result to that shard. A fenced shard keeps its mail, and sends the target a copy. The fence now also names each effect's node, and that node's death ends the wait.
Once the result has come, the node that has it counts as the effect's node. So switching a drained node off repeats nothing.

**What was turned down.** To end the wait at the death of the move's source needs no new field. But after two quick moves the effect runs on the first node, and the second's end would repeat it.

**What was left.** A result was still lost if an earlier owner posted it to a target that gave up. That is [mended too](a-move-repeated-effects.md).

**The tests** are in `sim/src/scenes/effects.rs`.
