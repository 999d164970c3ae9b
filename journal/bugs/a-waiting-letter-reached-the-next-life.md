# A letter that waited for room was refunded to the next life

**Found by** a tester of the fixes, a model; mended-turns-1.

**How it showed.** An `on_undelivered` met a backlog, and its actor ended and was started again. The new hero was refunded 500 coins.

**The cause.** [The wait for a backlog](a-backlog-stopped-timers-for-good.md) brought this. Its list of inputs to try lacked the filter for an earlier life's letters. It also offered a postponed input again at once.

**The fix.** An end gives such a letter another reason, so it waits for an operator as any other does. A postponed input isn't offered.

**The test.** `a_returned_letter_that_waited_for_room_…` in `actor/tests.rs`.
