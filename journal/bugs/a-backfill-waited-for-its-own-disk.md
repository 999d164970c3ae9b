# A drain waited for the hung disk of another node

**How it showed.** A reader of the code suspected it, and a story confirmed it. The object store was away, so a writer had to copy its log before its replica's drain could end. The writer's own disk hung, and the drain never ended.

**The cause.** The copy has a window of batches that some replica lacks. It ends without the writer's disk, but kept each batch for that too. Any other replica that hangs is replaced.

**The fix.** Once only that disk has lacked a batch for as long as makes a replica slow, no batch is kept for it. It is still given each, as it is by the log itself.

**The test.** `a_replicas_drain_ends_while_the_store_is_away_and_its_writers_disk_hangs`, in `sim/src/scenes/recovery.rs`, which failed before.

**The cost.** A disk that hangs through the copy of over 256 MB [counts as failed](hung-disk-fills-the-memory.md).
