# A listing that lagged hid that disks had gone back

**Found by** a tester, a model; K6.

**How it showed.** All disks went back by three checkpoints, and the bucket's listings lacked the objects since. 100 of 100 actors answered with 1 of 4 turns, and status had no problem.

**The cause.** The key of an index has its time, so only a listing could find a later one.

**The fix.** With an index's second copy, a node stores one byte under a key that follows from the index before. A recovery from restarted replicas reads that key for its log's last index. The mark is collected like a pack, once the directory itself shows the later start.

**The test.** `so_they_do_if_the_listings_of_the_store_lag`.

**Turned down:** trying the likely keys, which takes a read for each second and number, and is never sure. And waiting until a fresh object is listed, since a store need not list in order.

**What is left.** A log that goes back to before its node's first index has no such key, so only the listing shows that.
And a newest file whose end is overwritten on all three disks can't be told from a torn write: files are reused, so any bytes may follow the last frame. The mark, a witness or a bookmark shows it as it shows [old disks](disks-went-back-by-less-than-a-checkpoint.md).

**The cost.** A fourth upload in each checkpoint, so a third more for requests, and one more read in such a recovery. Older builds take the mark for a pack, so no version guards it.
