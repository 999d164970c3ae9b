# A long outage of the directory stopped every actor

**How it showed.** With etcd paused and disks of 96 MB, every node stopped running turns after 30 to 40 MB, though the store took every
checkpoint. If only one node was cut from etcd, its disk filled up altogether.

**The cause.** A replica freed only whole segments, and only once its own view of the directory no longer listed them.

**The fix.** Each append now says what the log still needs.
- It names the oldest segment that the directory lists, so a replica whose view is stale forgets the older ones.
- While the writer can't reach the directory, it names its last checkpoint, and each replica that has synced that batch frees those before
  it. The store first records the checkpoint, and reports it after a restart. Each answer to a seal names it, and a recovery has always
  begun at the newest that it hears of, so it never asks for a batch that is gone.
- The writer holds that back while a backup reads the log. A backfill reads only older segments, from a checkpoint that is no older.
- If a disk is short of room meanwhile, the writer takes a checkpoint at once.

**The tests.** The model of sealing has the new steps, and two flaws: `FreeWithoutRecord` and `FreeBeforeUpload`. The stories are
`turns_go_on_through_a_long_outage_of_the_directory_and_no_disk_fills` and `a_replica_that_alone_lacks_the_directory_does_not_fill_its_disk`.
The first replaces one that demanded that the log stops, which is now asked only when the store is away too. The store has
`a_replica_that_is_trimmed_stays_small_and_knows_its_checkpoint_after_a_restart`. The mutants are `bug-no-trim-without-the-directory`,
`bug-stale-replica-keeps-all` and `trim-without-a-record`.

**What it costs.** A few bytes in each append, and a new record on the disk. A segment that was waiting to be dropped when the outage began
stays until its end, and so does the garbage in the object store.

**Second reading.** The trims were read against a seal, a backup, a backfill, a restart between the record and the freeing, and a disk that goes
back. No way to lose a batch was found. Denser storms than the seeds draw (600 of 12 s, in four mixes) broke no promise: they had 53,705 such
trims, 495 backfills and 73 restored backups, among crashes and lost or old disks. The two stories that replace the old one keep its check that
no disk fills, and its demand for a stop wherever no checkpoint can be taken. The judge had begun to excuse every absence once a drain had closed
any client. It now excuses only those that a deadline has cut.
