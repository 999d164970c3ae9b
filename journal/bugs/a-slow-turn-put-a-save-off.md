# A slow turn put a real-time actor's save off

**Found by** the tester of actors, a model; actors-7.

**How it showed.** A roll of dice that a client had been shown 3.5 s before a crash was taken back, since a turn of 4.5 s had followed it.

**The cause.** Only a visit's end saved, and it went by the time of the visit's start.

**The fix.** It goes by its end now. And once a visit has been out for 250 ms, the host logs its own copy of the unsaved turns as a fallback (`actor/fallback.rs`).
That counts only as the last entry of an image, so the actor's own save replaces it without knowing of it. The next owner saves it with all of a save's checks, or drops it if that fails.

**What was given up on paper.** Saving before each turn of a slow actor misses the first. Giving the visit up would run each slow turn twice.
Logging the copy as an ordinary save needs a race with the worker, whose patch would else have the wrong base.

**The tests.** The story `a_crash_during_a_slow_turn_takes_back_nothing_that_was_shown_long_before`, and the tester's `late_save` on real nodes.

**The cost.** One whole state in the log for each such turn, ten times a second for a node at most, and an entry of format 13.

**What is left.** A fallback comes up to 350 ms after the slow turn began. There is none for a state of over 8 MiB, or while the log is short of room.
`known_issue_a_crash_during_a_slow_turn_takes_back_no_more_of_a_large_state` shows that. Without the limit, a node whose visits are all late would log a whole large state ten times a second, ahead of every other actor's commits.
The fix is a fallback that is a patch. For that the host needs a frozen copy of the last logged state too, which each save of every real-time actor would pay for, and a new format. It wasn't built.
