# An operator was shown turns that a crash took back

**How it showed.** The check of promises asked `decant actor show` about a real-time actor just after a turn, and killed its node. The turn was shown, with no caveat, and was then in no history.
A real-time kind that isn't deterministic was even shown in a state that it never had.

**The cause.** A look replayed the actor's unsaved turns on its image. That was itself [a fix](../real-time-kinds.md), for showing less than the players had seen.

**The fix.** A look waits for the actor's next save, and then reads the image alone. So it has all turns from before the order, and only committed ones. The test kit's clock stands still, and its
tests of rewinds must cause no save, so it goes on reading the unsaved turns, with a command of its own.

**The test** is the story `no_crash_takes_back_what_an_operator_was_shown`. `an_operator_is_shown_the_unsaved_turns_too` holds unchanged.

**What it costs.** Such a look takes up to 250 ms longer, and times out while the actor can't be saved.
