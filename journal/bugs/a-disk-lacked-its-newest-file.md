# A disk that lacked its newest file passed for sound

**Found by** the reader of the known issues, a model; known-4.

**How it showed.** If all machines lost power and came back without the file that they had written last, acknowledged turns were gone without a word.

**The cause.** The newest file says what the others must hold, so a lack of any other was noticed. Nothing said which file is the newest.

**The fix.** An empty file beside them says so in its name. It is renamed before a file gets its first frame. A folder that lacks the named file is damaged. One of an earlier version has no such note, and opens as before.

**The test.** `a_folder_that_lacks_any_one_file_is_damaged_though_nobody_has_said_so` and `a_folder_from_before_the_note_of_the_newest_file_opens_whole`.

**What failed.** The first note had the number of the file's first frame, and was written after it. Two tests objected: a torn first frame counted as damage, and a batch whose note had failed was on the disk though refused.

**A newest file that was cut short** still passed for one with a torn last write. A file now gets its full length as a hole before its first frame, and the note has that length, so no torn write leaves it shorter.
That costs one more sync for a file that wasn't a spare. A block of zeros after the last frame was turned down, since a cut within a frame leaves such blocks too. The test is `a_newest_file_that_was_cut_short_is_damage`.

**What stays.** A newest file whose end was overwritten, or that was removed together with the note, looks like [a disk that has gone back](disks-went-back-by-less-than-a-checkpoint.md).

**The cost.** One rename and one sync of the folder for each file of 8 MB, for which that one commit waits.
