# A node tried only once to save its memory of the directory

**How it showed.** By reading, while [a test](test-of-saved-memories.md) was traced. In the new test, a save fails as an outage begins, and the disk is well a second later.
The memory was never saved. Had all nodes then restarted, and etcd been lost, `decant directory recover` would have had nothing to go by.

**Cause.** The memory was written once, at the start of an outage. A failed write wasn't repeated, and what a late answer added wasn't written. A failed write of the mark
waited for the directory's next change.

**Fix.** While an outage lasts, the node looks each second whether its disk has all that it knows, and writes it if not. A mark whose write failed is written again.

**Test.** `a_memory_whose_save_failed_is_saved_later_in_the_outage`, on both directories. A late answer and the mark have no test of their own.

**Cost.** None.

**Second reading.** Read only, with outages that come and go in mind. Nothing was found, but that a disk which keeps failing is now warned of each second.
