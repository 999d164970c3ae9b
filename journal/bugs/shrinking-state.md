# A delta took quadratic time when a state shrank

**How it showed.** One turn moved all units of a room, and cleared the log that followed them in the state. At 4 MB it took 3.7 s, and at 16 MB 60 s.
The watchdog saw nothing, since that isn't the game's code. For a replayed kind the same held up a drain to another version.

**The cause.** After each difference, the search for where the two states agree again looked as far ahead as the state had shrunk. That is right if the
removal is there. If it comes later, each of thousands of small changes cost one search through megabytes.

**The fix.** The searches that look that far in vain have a budget for the whole delta, of eight passes over the old state. Once it is spent, only
nearby places are searched. The reach of those grows with the length of the difference, so a large removal is still found, only later.

**The test** is `a_state_that_shrinks_takes_not_much_longer_than_one_that_does_not` in `crates/core/src/actor/delta.rs`. It compares the best times
of a few runs, and also checks that the delta stays small.

**What it costs.** Such a delta may have more of the state in it than it need have. It is never wrong.

**Second reading.** Read only. The budget bounds only where a match is looked for, so a delta can grow but can't be wrong, and a search that succeeds pays with the bytes that it skips. I found no fault.
