# After a salvage, letters of turns that weren't lost ran twice

**How it showed.** 1,500 players paid a bank and went idle. A log lost its three disks, and was salvaged 150 s later. Every player had all
its turns, and yet 66 payments ran twice. After 10 s none did.

**The cause.** Acknowledgements of letters aren't logged. The checkpoint had those letters as unsent, and only the turn that closed their
stream was lost. The bank had forgotten the stream after `session_timeout`, so it took the repeated letter for the first of a new one.

**The fix.** A receiver's closed streams don't age while a salvage could go far back: while any member is dead, while any standing says that a
checkpoint is old, and while the receiver can't reach the directory and so would know of neither. A node whose actors write letters says so once a
change has gone without a checkpoint for half of `session_timeout`, whatever the reason. If it can't reach the directory, its pongs tell its
neighbours, who pass it on until one can say it in its standing. Such a node also cuts a checkpoint after a quarter of `session_timeout` at the latest.

**The tests.** The four stories `…repeats_no_letter…`. The mutant is `bug-salvage-repeats-letters`.

**What failed on the way.** The first version missed a node that alone lacks the store. The second counted only a node that was called sick for it.

**If the store has lost the newer checkpoints too,** a salvage takes an older one that the collector has yet to delete. So the collector also says in its standing when it has
finished no round for half of `session_timeout`, and goes on saying so for an hour at most. The story is `…though_the_store_has_lost_the_newer_checkpoints`, which failed before.

**What is left.** A store that is put back to an old copy has checkpoints that were deleted, and nobody can know that in time. A receiver that has forgotten a stream is the same as one
that was halted and never got it. Running the letter is wrong for the first, and dropping it for the second, so only receivers that never forgot a stream could be right for both.
Parking such a letter for an operator to decide would be honest, and was not built. The story is `known_issue_a_salvage_repeats_a_letter_if_the_store_is_back_at_an_old_copy`.

**What it costs.** A few bytes for each stream that closes during an outage, an unfinished recovery or a late collection, and the tombstones of ended actors
that have such a stream stay for that long. Two writes to the directory for each node in a long outage of the store, and a flag in each pong.

**Second reading.** The story of a node without the directory passed by accident: the simulator's cut lets some writes through, and the node's own
standing was one. With a cut that lets none through, the letter ran twice. So it did in a new story, whose checkpoints are a minute apart. Both
pass now that the standing goes by the checkpoint's age, and not by sickness.
