# A slot that had ended or never started was taken for an actor

**Found by** four testers, all models; upgrades-3, guards-3, guards-6, guards-7, hosts-2 and limits-6.

**How it showed.** After a crash or a restore, lists had actors that had ended, and a group of one actor was "full". Strangers whom `admit` refused filled a group. A burst of 4,000 new members started none. Members that were deleted for good counted for ever.

**The causes.** Only a visit, or the row of a tombstone that sleeps to forget, told that an actor had ended. Any other slot or row counted as living. And a group was also full at 4,000 slots of any sort, since those took long to count.

**The fix.** A row says whether its actor lives, wherever its `wake` doesn't: in a checkpoint, in a backup, and for a tombstone with parked inputs. A slot begins with what its row says.
If the log has later turns, the slot is *unread* until its first visit. A page of a list, and so of a job, waits for its unread actors.
A group counts only the living. One with over 1,000 slots is counted once in a sweep, and the count follows its slots from then on, so the limit of 4,000 is gone.
A tombstone waits while unread or starting actors could fill the group, and is refused only by those that live.

**What else was weighed.** A record in the log for each start and end would spare the wait. But it would have to share a batch with the last piece of large entries, and a move would have to carry it. The wait is needed anyway, for all that version 20 has stored.

**The tests.** `scenes/ends.rs`, and `a_burst_of_new_members_fills_the_group_and_those_that_were_refused_take_no_place` in the test kit. Each failed before the fix.

**What is left.** Status counts an unread actor as its row had it, until it is fetched. A backup of version 20 doesn't say which awake actors had ended, so those are listed until their turn to wake.

**The cost.** Version 21: about five bytes in the record of an awake actor's row, and none in the catalog. After a crash, a list waits for the actors that had turns since the last checkpoint.
