# The runbook turned a damaged disk into a sound older one

**How it showed.** Power failed while one replica of a log was a moment behind, and the two other disks couldn't read their newest files. The runbook said to move those aside. The recovery then went on
by itself, with 48 of 53 acknowledged turns and no problem in status. A tester of the operator's tools found that on real nodes.

**The cause.** Without its newest file, a folder is a well-formed disk that hadn't got as far. So the advice hid damage that had been detected.

**The fix.** The runbook has the operator leave a note in the folder. The store takes that for damage, writes the damage into its next frame, and deletes the note. The actors then wait for a salvage, which can
still use the other files. The node can't leave the note itself: it changes nothing on a disk that refuses a read, since the refusal may pass.

**The second reader** lost the turns again with one more restart. Damage was kept only with the replicas that the other files list, and those were soon freed. A replica that had begun in the missing file had left
no trace. The same went for frames that had rotted. So a disk that has lost frames now changes its id, by an empty file of a random name, and counts as lost for every segment that was given to it before.

**The tests.** `a_disk_that_has_lost_frames_never_has_its_old_id_again` and `a_folder_that_an_operator_has_taken_its_newest_file_from_is_damaged_for_good`.
