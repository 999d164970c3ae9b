# Answers that were read stayed in the image

**Found by** a tester, a model; limits-3.

**How it showed.** Each player asked once for 500 KB, and its actor of 181 bytes counted as 500 KB from then on. About 520 filled a node.

**The cause.** The answer's entry made a snapshot due, which had the unconfirmed answer. The next was due only after entries of twice that size.

**The fix.** A snapshot that is mostly runtime state is taken anew once half of its deliveries, letters or timers have gone. [The design](../lasting-memory.md) has the options.

**The test.** `an_answer_that_was_read_leaves_its_actors_image` in `scenes/sleepers.rs`.

**The cost.** One more visit and snapshot for each answer that is over 16 KB and larger than its actor's state.
