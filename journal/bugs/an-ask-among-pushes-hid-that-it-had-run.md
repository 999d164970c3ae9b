# An ask among pushes hid that it had run

**Found by** the tester of a connection's life, a model; resumes-5.

**How it showed.** An actor put off a Rust client's `ask_among_pushes` and closed the channel. The caller got the same `Closed` as for an ask that never ran.

**The cause.** [The earlier fix](an-ask-that-ran-got-its-channels-error.md) knew only the asks that have a caller waiting.

**The fix.** The others' numbers are kept too, and each that has run gets its `Failed` among the pushes, before the end.

**The test** is in `client/src/client/waiters.rs`. The fix costs nothing.
