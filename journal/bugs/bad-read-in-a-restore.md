# A restore kept one bad read of a sound backup

**How it showed.** One GET of a backup's object had a flipped bit, or a body that was too short. If it was an index, the cluster was never founded.
If it held actors, the restore looked perfect, and up to 193 of 1,500 halted as damaged when they woke, perhaps long after the backup was dropped.

**The cause.** `Objects::import` stored what it had read without any check, and afterwards skipped each key that was there.

**The fix.** A `Part` has the checksum of each of its objects. The node that writes them takes it on a worker, from the bytes in its memory, so it also
covers the way into the backup. `import` reads an object up to four times until it fits, and otherwise refuses the start and names the object. So a backup
that has rotted is known at the restore. The copy into the new store has [a checksum of its own](damaged-upload.md).

**Tests.** `a_restore_reads_again_what_was_damaged_on_its_way` and `no_flipped_bit_in_a_backup_is_restored`, in `testing/e2e/tests/objects`. The
tests that restore whole clusters show that the nodes' checksums are right.

**What it costs.** One pass of XXH3 over a backup when it is written, and one when it is restored. A backup with one rotten object is now refused as a
whole, where before only that object's actors halted. That was already so for an object that is missing.

**Second reading.** Read only. Each object is checked before it is stored, so one that is there already needs no second look. I found no fault.
