# A restored sleeper made the cluster's clock leap

**Found by** a tester, a model, who only read it and left it as a lead.

**How it showed.** In a story, a cluster whose clock was an hour ahead was backed up and restored. The time leapt by that hour as soon as an old sleeper woke, which would fire the timers that had been set since the restore.

**The cause.** The clock goes on from the latest time of any actor. But only the row of a sleeper with an alarm has its time, and the manifest had only the wall time.

**The fix.** Each cut has the cluster's time, and the manifest has the latest of those. The founder goes on from that before it logs any actor.

**What was turned down.** To go on from the manifest's `time` needs no new field. But that is the wall time, which is ahead of the cluster's after a jump that nobody has confirmed, and behind it in this very case.
To set restored actors back, as those of format 8 are, would let their `cx.now()` go back.

**The test.** `the_time_does_not_leap_when_a_sleeper_wakes_that_was_restored_from_a_later_time`.

**What is left.** A backup that an earlier version's command or nodes have taken lacks the time, and leaps as before.

**The cost.** The JSON of a cut and of a manifest has one more field, which may be missing. No object changes.
