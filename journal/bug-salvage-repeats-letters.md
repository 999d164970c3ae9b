# After a salvage, letters of turns that weren't lost ran twice

**How it showed.** 1,500 players paid a bank and went idle. A log lost its three disks, and was salvaged 150 s later. Every player had all
its turns, and yet 66 payments ran twice. After 10 s none did.

**The cause.** Acknowledgements of letters aren't logged. The checkpoint had those letters as unsent, and only the turn that closed their
stream was lost. The bank had forgotten the stream after `session_timeout`, so it took the repeated letter for the first of a new one.

**The fix.** A receiver's closed streams don't age while a salvage could go far back: while any member is dead or says in its standing
that it lacks the object store, while the receiver's own node has trouble with the object store, and while it can't reach the directory and so wouldn't know of a death.

**The test.** The story `a_late_salvage_repeats_no_letter_of_a_turn_that_was_not_lost`, and
`a_salvage_repeats_no_letter_though_only_the_senders_node_has_long_lacked_the_store`, which the first version of the fix failed. The mutant is `bug-salvage-repeats-letters`.

**What is left.** The receiver can't know how old the sender's checkpoint is. By reading, a letter can still run twice in a salvage if
`checkpoint_interval_ms` is longer than `session_timeout`, or if a node lacks the store for that long and isn't called sick. A node that
lacks the directory too is covered, as a third story shows. A full cure would hold each goodbye back until a checkpoint covers it, which
was not tried.

**What it costs.** A few bytes for each stream that closes during an outage or an unfinished recovery, and the tombstones of ended actors
that have such a stream stay for that long.
