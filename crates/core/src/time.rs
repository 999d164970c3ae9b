//! Time, which the driver hands in.

use std::{ops::Add, time::Duration};

use serde::{Deserialize, Serialize};

/// Microseconds on this process's monotonic clock. Every deadline and lease uses it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

/// Microseconds since 1970. It can jump, so no lease, no session and no tombstone is aged by it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

/// Both clocks, read together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock.
    pub instant: Instant,
    /// The wall clock.
    pub wall: WallTime,
}

impl Instant {
    /// Later than any deadline.
    pub const NEVER: Self = Self(u64::MAX);

    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl WallTime {
    /// How long it is until the next multiple of `period`: more than zero, and at most `period`.
    /// A period of zero needs no wait.
    pub fn until_multiple_of(self, period: Duration) -> Duration {
        let period = micros(period);
        Duration::from_micros(period - self.0.checked_rem(period).unwrap_or(0))
    }

    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Since when a condition has held without a break.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct TrueSince(Option<Instant>);

impl TrueSince {
    pub(crate) fn note(&mut self, now: Instant, is_so: bool) {
        self.0 = is_so.then(|| self.0.unwrap_or(now));
    }

    pub(crate) fn has_lasted(self, span: Duration, now: Instant) -> bool {
        self.0.is_some_and(|since| now >= since + span)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Add<Duration> for WallTime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

/// How long something has lately taken, estimated as TCP does it (RFC 6298).
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct RoundTrip {
    /// The smoothed time and its mean deviation, once there is a sample.
    estimate: Option<(Duration, Duration)>,
}

impl RoundTrip {
    pub(crate) fn note(&mut self, took: Duration) {
        self.estimate = Some(self.estimate.map_or((took, took / 2), |(usual, deviation)| {
            ((usual * 7 + took) / 8, (deviation * 3 + usual.abs_diff(took)) / 4)
        }));
    }

    pub(crate) fn usual(&self) -> Duration {
        self.estimate.map_or(Duration::ZERO, |(usual, _)| usual)
    }

    /// A time that few round trips exceed.
    pub(crate) fn timeout(&self) -> Option<Duration> {
        self.estimate.map(|(usual, deviation)| usual * 2 + deviation * 4)
    }
}
