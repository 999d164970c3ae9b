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

**If the store is back at an old copy,** nobody can know that in time. A receiver that has forgotten a stream is then the same as one that never got it, so neither running
nor dropping the letter is right, and it is parked for an operator. A salvage marks the letters that it brings back with the time of their sender's last turn. A receiver keeps the time at which it
last forgot a stream, or was made. It parks a marked letter of an unknown stream if that was over half of `session_timeout` later. Such a letter is never tried or sent back by itself.
The story `…though_the_store_is_back_at_an_old_copy` was the known issue. It has the same workload and judge, and now an operator who discards the letter. It and
`nor_the_letters_of_a_receiver_that_has_ended_and_is_forgotten` fail without the fix. `a_letter_that_had_not_run_needs_no_operator…` shows the other side. None of this ran on real nodes.

**What is left.** The comparison is of two actors' clocks, and misses a letter if its sender's was ahead by over half of `session_timeout`. A letter that had not run is parked too, if
its receiver doesn't exist yet or has forgotten another stream since. If the operator retries it, it runs after later ones.

**What it costs.** A few bytes for each stream that closes during an outage, an unfinished recovery or a late collection, and the tombstones of ended actors
that have such a stream stay for that long. Two writes to the directory for each node in a long outage of the store, and a flag in each pong.
The mark is one byte more in each letter, and the time about nine in each actor's image.

**Second reading.** The story of a node without the directory passed by accident: the simulator's cut lets some writes through, and the node's own
standing was one. With a cut that lets none through, the letter ran twice. So it did in a new story, whose checkpoints are a minute apart. Both
pass now that the standing goes by the checkpoint's age, and not by sickness.

**Second reading of the parking.** It was read against a receiver that sleeps, crashes, ends or is salvaged too, a second salvage, and other failures with the same code. One way round it was found: a
salvage that hands a shard back to its live source marked no letters, so one ran twice if the move had stayed unsettled for minutes. `nor_does_a_salvage_that_hands_the_sender_back_to_its_source` failed
before that was mended. No story had the operator's retry, and `a_salvaged_letter_that_had_not_run_runs_once…` now has. `decant parked retry --all` runs such letters too, so look at the list first.

**The order and the clocks were mended later,** as listed by a model that read this entry; known-6. A letter that may have run now waits in line, as one does that this build can't read. So its sender's later letters
can't overtake it, and of several such letters a retried one waits for those before it. It has no timeout, since going back would say that it never ran. Those behind it keep theirs.
And a receiver's node [goes on from each letter's date](a-late-copy-of-a-letter-ran-again.md), so it can't forget a stream at a time that lies before its sender's.

The tests are the story `later_letters_do_not_overtake_a_salvaged_one_that_waits_for_an_operator`, and `letters_that_may_have_run_are_retried_in_order_and_each_by_an_order_for_itself`.
It costs availability: until the operator decides, that sender's letters to that one actor wait, and go back after an hour. One that an earlier version has parked stays out of line.

**The lost turns can't be mended.** A salvage is only for a log whose replicas are gone, so no copy of them exists.
