# Deleted data stayed in a file that a wrong clock had dated

**Found by** the tester of the operator's tools, a model; keeper-6.

**How it showed.** A node started two days ahead, and its clock was then corrected. An actor that was made and deleted afterwards stayed in its log's file past `erase_within`.

**The cause.** A file's age went by the machine's wall clock, and one from the future had the age 0. The drafts that a crash leaves in a folder of objects had the same mistake.

**The fix.** A file of the log from the future counts as old, and none is younger than the monotonic time since it was opened. A draft goes if its date is far from now in either direction, as with the collector's objects.

**What was not chosen.** Counting every file as old at a start needs no wall clock at all. But each restart would then give up its spare files, also on a full disk.
So a file that was dated a little ahead, by less than its life, can still live that much longer if its node restarts after that date. It then lives for under half of `erase_within`.

**The tests.** `a_clock_that_is_set_back_makes_no_file_younger` and `a_draft_from_far_in_the_future_is_removed`.

**The cost.** A clock that is set back may retire a file early. A machine that is over an hour behind a shared folder may remove a draft under way, whose upload is then repeated. One that is ahead always could.
