# The Rust library rounded an `f64` to an `f32`

**Found by** the tester of the libraries, a model; libraries-3.

**How it showed.** After a release had widened a reply, 16777217.25 arrived as 16777218.

**The cause.** The library read a game's bytes as a node reads a client's.

**The fix.** [The reader's sources](an-old-build-read-none-as-a-value.md) tell the two apart.

**The test.** `a_large_float_may_come_as_its_shortest_digits_and_an_answer_is_never_rounded`.

**What it costs.** Such an ask now fails, and such a mirror is stale, as in C#.
