# Three tests of the store depended on a race

**Found by** CI, and by the developer of the logs, a model, who then ran all tests of the store under load.

**How it showed.** `a_disk_that_has_lost_frames_never_has_its_old_id_again` failed once in CI, and then in 308 of 3,000 runs, 24 at a time. The disk had kept its id.
`a_folder_that_was_copied_while_in_use_opens` failed in 1 of 16 such runs. The copy had a new id. `an_idle_disk_zeroes_no_spare_file` failed in 6 of 100, with a second file.

**The cause.** The tests were wrong, and the store was right.

- The first wrote three batches and let the second rot. If the janitor had a spare file ready just then, the third batch began that file. A file begins with a list of all replicas, so
  rot in an older one is pinned on its replica, which stays damaged until it is forgotten. Only a gap in the newest file can hide a replica, and only that changes the id.
- The second is older than that change of id. A copy of a file that is being written can have a frame and lack the one before, which is such a gap.
- The third had files so small that the frame which opens one was a sixteenth of it. If that took under 6 ms, the disk counted as busy. A real file is not judged before 256 KB.

**A wrong guess** was a race between the janitor's deletions and the note of the newest file. Printing which of the three conditions had failed ruled that out.

**The fix.** The first test writes without spare files, and asserts that its frames are in one file. The layout that it used to meet by chance has a test of its own,
`a_replica_that_has_rotted_in_an_older_file_is_damaged_though_nothing_of_it_is_left`. The second demands the exact id that follows from the copy's note, and damage wherever there is such a note. A copy of the closed store must have neither, as a second reader asked.
The third has a larger file, and fills it as far, at a quicker pace.

**The cost.** None. The product is unchanged.
