# A timer of sixty firings a second ran fast

**How it showed.** A tester of the runtime set `cx.every(Duration::from_secs(1) / 60, ..)` on real nodes. It was 4.3 ms early after two minutes, and one of 128 a second had fired once too often. That grew without a bound.

**The cause.** An actor's time is in microseconds. Each period was rounded down to those, and the next counted from there.

**The fix.** A timer's time is rounded up, and it keeps by how much. The next period is that much shorter. So each firing is due within a microsecond after its true time.

**What was turned down.** Rounding each period up needs no new field, but a timer of 900 firings a second would then lose 0.7 of them in each.

**The test.** `a_timer_whose_period_is_no_whole_microseconds_is_never_early_and_does_not_drift`, in `core/src/actor/runtime_state.rs`, which failed before.

**The cost.** One or two bytes in each stored timer. The log has format 8.
