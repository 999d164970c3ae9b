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

**What was left.** There was no fallback for a state of over 8 MiB, or while a disk was short of room, so a crash could take back seconds. Without the limit, a node whose visits are all late
would log a whole large state ten times a second, ahead of every other actor's commits. A fallback that is a patch would need a frozen copy of the last logged state, which each save of every real-time actor would pay for.

**The second fix** turns the rule around: an actor runs ahead only while a fallback could save it. A larger state answers after its save. A short disk has all of the node's actors catch up, by the switch
that a stopping replica uses. That also saves the turns of an actor that the full log blocks, which had no visit in which to save them. A fallback is no longer dropped for lack of room. Its entries wait,
go into the log a few to a batch, and may use a disk's reserve as a save does. Merely allowing it more room was tried first, and the simulator refused that batch: any fallback of over 2 MiB had broken the bound on batches, and no story had had one. The stories are `a_state_that_is_too_large_for_a_fallback_shows_only_what_is_saved` and `a_crash_takes_back_nothing_that_was_shown_before_a_short_disk_stopped_the_turns`.

**What is left.** A fallback comes up to 350 ms after the slow turn began. The size of a state counts the patches since the last snapshot, so a state of 3 MiB that is rewritten all the time sometimes waits for its saves.
