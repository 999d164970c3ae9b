# An import whose outcome was in doubt exited with 7

**Found by** the tester of the operator's tools, a model; a lead, seen once with short disks and the store away.

**How it showed.** The command said that its lines may have been imported, waited for its order to expire, and exited with 7. The manual says 3, and 7 is for work that goes on.

**The cause.** The code followed from the last try's error. If the node itself had given up waiting, that was a timeout.

**The fix.** An import that has lines in doubt exits with 3, whether its last try was refused, timed out or unanswered.

**The test.** `an_import_in_doubt_exits_as_unanswered_whatever_its_last_try_met`.
