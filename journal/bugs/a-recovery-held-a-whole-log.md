# A recovery held a whole log in memory, and ended every node in turn

**Found by** the tester of stress, a model; stress-2.

**How it showed.** An actor of 1 MB was rewritten 1,500 times in an outage of the store, and its node crashed. Each node of 1 GiB that tried the recovery was killed for its memory.

**The cause.** The reading kept every entry since the last checkpoint. The writer had kept replacing those by snapshots, but snapshots aren't logged.

**The fix.** After each 64 MB, or a sixteenth of the node's memory, the reading pauses. It folds each actor whose entries outweigh its snapshot, and fetches that snapshot if need be. Salvages and backups share this. The case now peaks at 112 MiB.

Folding alone didn't help an actor that mostly sends. No confirmation is logged, so its folded state kept every push and letter. An actor now logs its runtime state with a snapshot, once it has logged sixteen times as much in outputs.

**A bug that this caused.** Its tester, a model, found that a match in a slow turn went back by 3.5 s (tried-logs-1). Its fallback counts only as an image's last entry, and no snapshot has it. Folding now keeps that entry.
The test is `a_crash_during_a_slow_turn_takes_back_no_more_if_its_log_is_folded`.

**What was turned down.** Uploading tails while reading only moves the problem to the new owner, which loads them whole. A limit on logs by the node's memory would shorten the outage that stops no awake actor.

**What stays.** A recovery still needs about twice the size of the states that changed in the log, as their dead node did. An actor that is halted, or whose snapshot can't be read, isn't folded. Nor are the outputs in a log of an earlier version.

**The test.** `what_a_recovery_keeps_of_a_log_does_not_grow_with_it`.

**The cost.** A log grows by up to a sixteenth of its outputs more. A recovery of over 64 MB reads from the store before it hands anything out.
