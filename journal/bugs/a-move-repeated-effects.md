# A move repeated quick effects

**Found by** the tester of actors, a model, as actors-9, and by the reader of the known issues as known-15.

**How it showed.** An effect that had ended before a move ran again, and so did 1,904 of 6,000 effects in one shard. Two moves within 5 s could repeat one too.

**The causes.** The 5 s that an effect has ran on while its result waited in the actor's mail. A fence named only 4,096 effects. And a target that gave a shard up dropped the results that an earlier owner had posted to it.

**The fix.** A result in its actor's mail has no deadline. Whatever drops that mail lets the effect start again. The names go in as many messages as they need.
A target keeps taking mail until it has logged that it gives up, and then posts the results by the route back to the source. Later ones follow that route by themselves.

**What was turned down.** A draft ended the deadline when the result reached the node. A source that has handed the shard over only passes it on, and would have waited for ever if the shard came back.

**The tests** are the last three in `sim/src/scenes/effects.rs`. The two cases of actors-9 passed on real nodes. Two moves were tried only in the simulator.

**The cost.** The peer protocol changes.
