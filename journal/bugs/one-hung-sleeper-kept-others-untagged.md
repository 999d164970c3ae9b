# A sleeper whose `tags` hung kept its batch from new tags

**Found by** a tester, a model; a lead, which a story then showed.

**How it showed.** After a release, up to 255 sound sleepers stayed without tags for a minute for each one that hung beside them.

**The cause.** A job that hung left its whole batch to the next walk, and a walk that had labelled nobody was followed by a minute's pause. The job also didn't tell the watchdog the actor's life, which its quarantine must name.

**The fix.** The walk goes back to the batch at once. The sleeper that hung is in quarantine then, and is marked as one that can't be tagged.

**The test.** `sleepers_whose_tags_hang_keep_no_other_from_its_new_tags`.

**The cost.** None.
