# One wrong bit in a manifest restored every actor empty

**How it showed.** One digit of `address_key` was changed in one read of `manifest.json`. The restore succeeded, status had no problem, and all 1,500
actors answered from an empty state, since each address now had another id.

**The cause.** A backup's objects were sealed, but its manifest was plain JSON. Its generation, bans and shapes were unchecked too.

**The fix.** The file is now `{"checksum": …, "backup": …}`. The checksum is of the very text of `backup`, so a later build may read that into more
fields. A manifest that doesn't fit is read again, four times in all, since the damage may have been on the way. Then the node refuses to start, and
says that the file is damaged.

**Tests.** `no_flipped_bit_in_a_backup_is_restored` flips a bit in each byte of each file of a small backup in turn.
`a_restore_reads_again_what_was_damaged_on_its_way` flips one in the key for addresses, in a proxy before a real S3 server. Both are in
`testing/e2e/tests/objects`.

**What it costs.** Backups of an earlier commit can't be restored, which the new `LOG_FORMAT` had already ruled out. A manifest can't be edited by hand.

**Second reading.** Read only. The checksum is of the very text, and both `manifest.json` and the attempt's own copy are checked. If either has rotted the backup is refused, though the other may be sound. Nothing wrong is restored, so I left that.

**Without the fix.** With only the comparison of the manifest's checksum switched off, `no_flipped_bit_in_a_backup_is_restored` fails at byte 12 of `manifest.json`. The test with the
proxy passed, though: it damaged only `manifest.json`, whose contents the attempt's own copy replaces. It now damages each of the two in turn, and fails too.
