# Turns that began together filled all disks

**Found by** a story of the simulator, in 6 of 150 seeds; known-16.

**How it showed.** 600 timers each rewrote 400 KB, on disks of 128 MB that were under half full. After 25 s of downtime all fired at once, all disks filled, and no restart helped.

**The cause.** A disk that was short of room stopped only new visits. Whatever had been handed out was written, however much that was.

**The fix.** [Results wait](a-burst-made-one-huge-batch.md) while a replica is short of room. They are in no image yet, so the checkpoint that frees the room goes through.
Large ones are let in only 4 MB at a time for each class of size, and what has begun is finished. A short disk still takes 4 MB of results, so that an ordinary outage of the store leaves no actor that can't move.

**The test.** `turns_that_begin_together_fill_no_disk` fails without the fix.

**What was turned down.** Pausing the large writes that are under way. A checkpoint starts them again, and since they take turns, none might ever end.

**The cost.** An actor whose result waits can't move. So after such a burst in an outage of the store, a drain waits for the store.
