# An arriving shard made too large a batch

**Found by** the simulator, once rows had grown by a few bytes.

**How it showed.** In a recovery of many actors of 60 KB, a target's log cut a batch of over 2 MB.

**The cause.** A target took records in while less than 8 MB awaited their commit. Only payloads of several pieces also asked for room in the open batch.

**The fix.** Every record of an arriving shard asks for that room, as a visit's result does.

**The test.** `turns_that_begin_together_make_no_batch_that_is_too_large`, which failed with its first seed.

**The cost.** A node takes in at most 1 MB of small images in a commit interval.
