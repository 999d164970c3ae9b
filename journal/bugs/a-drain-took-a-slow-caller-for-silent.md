# A drain took a slow caller for silent

**Found by** a tester of the fixes, a model; mended-orders-9. [The fix for calls](a-calls-response-was-cut-off.md) had missed it.

**How it showed.** Without doors, a caller read 1 MB at 14 KB a second. A drain cut it off after 0.4 MB, long before its deadline.

**The cause.** Its kernel opened the window only every few seconds, which passed for a response that is stuck. And only input ended a silence, though a call sends none.

**The fix.** A call is silent only while TCP repeats a segment in vain, and is heard again when that ends.

**The test.** `a_caller_whose_window_stays_closed_for_seconds_is_not_silent`, in `edge/tests/edge/connections.rs`.

**The cost.** A caller that has stopped reading is closed only just before the deadline.
