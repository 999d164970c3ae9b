# The store

Every answer waits for a sync, so the tail of a sync is part of the main number, and its CPU is part of each message's.

**Decision:** one sequence of 8 MB files for all copies, written with `O_DIRECT | O_DSYNC` over blocks that were written
before, and reused instead of deleted.

All figures are from one virtual disk (ext4 without a journal, mounted with `discard`), in runs of 2 to 6 s, **while other
builds and tests ran**. The programs are in `attempts/replication-harness.patch`.

## How to sync

5 KB appends, one thread and file for each writer. Latencies in ms, CPU in µs for each sync.

| | 8 writers at 1,000 a second (two runs): p50 | p99 | CPU | 200 writers at 100 a second: p50 | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `fdatasync`, growing | 0.96, 0.90 | 5.9, 1.9 | 181, 175 | 17.6 | 69 | 348 |
| `fdatasync`, `fallocate` | 0.88, 0.63 | 4.0, 1.2 | 169, 142 | not run | | |
| `fdatasync`, written before | 0.39, 0.27 | 1.5, 0.7 | 110, 82 | 6.9 | 20 | 265 |
| direct, growing | 0.91, 0.54 | 4.7, 1.0 | 142, 123 | 10.6 | 26 | 229 |
| direct, `fallocate` | 0.64, 0.44 | 4.4, 1.0 | 100, 103 | 7.2 | 16 | 157 |
| **direct, written before** | 0.33, 0.29 | 0.8, 1.9 | 78, 73 | 6.4 | 12 | 158 |

Overwriting matters most. `fallocate` gets only part of the way, because the first write to a block still changes metadata.
Direct IO then saves CPU, and keeps the log out of the page cache. Its price is padding to 4 KB, which also means that a
torn write never shares a block with a synced one.

## What housekeeping does to others' syncs

Four writers as above, with this going on beside them. Two runs, in ms.

| | p99 | worst |
| --- | --- | --- |
| nothing | 0.5, 0.6 | 1.6, 1.3 |
| deleting one file of 1 GB | 0.9, 0.5 | **37, 35** |
| deleting 32 files of 8 MB, 2 ms apart | 1.3, 1.1 | 2.7, 2.8 |
| zeroing in writes of 8 MB | 3.3, 3.4 | 6.3, 7.4 |
| zeroing in writes of 256 KB | 0.6, 0.6 | 1.2, 1.0 |

So files are small, up to 32 are kept for reuse, and the rest are deleted one at a time. A spare is zeroed in 256 KB steps,
and only when the current file is half used, so 200 nodes that start together write 4 KB each. If no spare is ready the
writer grows a new file and doesn't wait.

## The result

Three copies, each with 1,000 batches of 3 KB a second, trimmed every 2 s. From `submit` to `Synced`, in ms:

| | p50 | p99 | worst | files | opening them |
| --- | --- | --- | --- | --- | --- |
| alone, two runs | 0.21 to 0.26 | 0.5, 0.9 | 6.8, 8.0 | 40 MB | 50 ms |
| with 100 MB/s of 128 KB batches, eight runs | 0.22 to 0.34 | 0.8, 0.8, 0.9, 1.0, 1.3, 2.2, 5.9, **105** | 2 to 17, **141** | 225 MB | 220 ms |

The one bad run did not come back in seven more. Somebody else deleting files would explain it, but that wasn't shown.

## Bounding the disk

The first plan was to free a file once no copy has a batch in it. That has no bound: a quiet log that writes once a second
and is seldom trimmed leaves a batch in every file that a busy one fills. So when filled files take more than four times
what is needed of them, plus 64 MB, the needed batches of the emptiest are written again and it is freed.

## Telling damage from a torn write

One write is in flight at a time, and writes are numbered, so only the last can be torn. Each file starts with a list of
all copies and their lengths. The newest file thus says exactly what must exist, a missing file is noticed, and rot in
forgotten batches raises no alarm. Damage stays in that list until the copy is forgotten, so a second restart can't hide it.

What can't be noticed is the loss of the newest writes and nothing else. That looks like an old disk, and the protocol
treats every restarted disk as possibly old.

After a failed write the store still frees forgotten copies, though it can't record that. Otherwise a disk that it had
filled itself would stay full. The next start may then report damage that harms nothing.

*Superseded: that is now recorded in the name of an empty file, so a sound disk reports no damage ([bugs](bugs.md)).*

The fuzz test changes real folders at random and checks that recovery never panics, returns a wrong batch or hides a loss.
It runs 2,000 cases by default; 11,700 (`DECANT_FUZZ_SECONDS=45`) found nothing.

## Not tried

An embedded database (fjall, redb) was not measured. Batches are only appended, read in order and dropped by the copy, so
a tree would add writes and compactions of its own timing, and we need to know which copies damage has touched.
