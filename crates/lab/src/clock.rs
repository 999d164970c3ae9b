//! One clock for all of the lab's processes and for the nodes' turns, which share a machine.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

pub(crate) use decant_core::time::WallTime as Time;

/// The wall clock is read once, so that a later step in it doesn't show as a delay.
static ORIGIN: LazyLock<(Instant, Time)> =
    LazyLock::new(|| (Instant::now(), of_wall(SystemTime::now())));

pub(crate) const NEVER: Time = Time(u64::MAX);

pub(crate) fn now() -> Time {
    of(Instant::now())
}

pub(crate) fn of(instant: Instant) -> Time {
    ORIGIN.1 + instant.saturating_duration_since(ORIGIN.0)
}

pub(crate) fn of_wall(time: SystemTime) -> Time {
    Time(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

pub(crate) fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX)
}

pub(crate) fn sleep_until(time: Time) {
    std::thread::sleep(time.since(now()));
}
