# Timers with the same delay fired in a random order

**How it showed.** A tester of the core had a game delay each chat line by a timer of 500 ms. One client's twenty lines were shown shuffled, with no fault.

**Cause.** The schedule was ordered by the time and then by the timer's id, which is random. All turns of one visit have the same time, so ties are the rule under load.

**Fix.** An actor numbers its timers and the deadlines of its late answers as it sets them, and that breaks ties. A repeating timer keeps its number. Raising a time by a microsecond instead would have
needed no new format, but a search for a free time is quadratic in a burst, and the test kit's timers would no longer fire on the dot.

**Test.** `lines_that_are_each_delayed_by_a_timer_keep_their_order`, in `crates/testing/tests/timers.rs`, which failed before.

**Cost.** A few bytes in each actor's image and twice for each timer, and 16 bytes of memory for each timer. The log's format has changed.
