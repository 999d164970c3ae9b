# One burst of turns made a batch that no link took

**Found by** the tester of stress, a model; stress-1.

**How it showed.** On nodes of 16 cores, 3,000 quiet actors each changed 60 KB at the same moment. The logs said "a frame of 122000479 bytes is over the limit", and no node committed until it was restarted.

**The cause.** A worker is handed up to 400 visits if their last turns were cheap. The log's room was looked at only then, and every result of up to 64 KB joined the open batch.

**The fix.** A result waits in `host/results.rs` while 8 MB are uncommitted. So do the first turns of a visit that goes on, which then go with its end. No batch has more than that and one visit of 1 MB.
A recovery's page and a move's chunk are made of what one batch or pass has logged, so this bounds them too.

**The test.** `turns_that_begin_together_make_no_batch_that_is_too_large` makes a batch of 12 MB if results never wait. Its first version passed without the fix, since its disks were too quick. Every simulated disk now fails its run for a batch of over 10 MB.

**What was turned down.** Splitting a batch as it is sent. Outputs are held by the index of their batch, and it would not [spare the disks](turns-that-began-together-filled-the-disks.md).

**The cost.** The results of a burst stay in memory until they are logged, as they did in the batch.
