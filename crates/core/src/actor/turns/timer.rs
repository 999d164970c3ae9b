//! One timer of an actor, and when it fires next.

use std::time::Duration;

use decant_wire::Message;
use serde::{Deserialize, Serialize};

use crate::api::game::Repeat;
use crate::api::tuning::limits::SHORTEST_PERIOD;
use crate::mail::Originator;
use crate::time::WallTime;

/// A place in the schedule. All turns of one visit have the same time, so the number keeps ties in the
/// order in which they were set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::actor) struct Due {
    pub(in crate::actor) time: WallTime,
    pub(in crate::actor) number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) struct Timer {
    pub(in crate::actor) due: Due,
    /// By how many nanoseconds that was rounded up. The next period makes them up, or they would add up.
    pub(in crate::actor) rounding: u16,
    pub(in crate::actor) repeat: Repeat,
    pub(in crate::actor) message: Message,
    pub(in crate::actor) originator: Originator,
}

impl Timer {
    /// How many other firings one at `now` stands in for.
    pub(in crate::actor) fn missed(&self, now: WallTime) -> u64 {
        let Repeat::Skipping { period, failed } = self.repeat else { return 0 };
        failed + (self.lateness(now).as_nanos() / period.max(SHORTEST_PERIOD).as_nanos()) as u64
    }

    /// Sets a repeating timer that has fired at `now` to its next time. That counts from when it was due, so
    /// it keeps its beat.
    pub(in crate::actor) fn wind(&mut self, now: WallTime) {
        let period = self.repeat.period().expect("it repeats").max(SHORTEST_PERIOD);
        let mut since_beat = Duration::from_nanos(self.rounding.into());
        if let Repeat::Skipping { failed, .. } = &mut self.repeat {
            *failed = 0;
            since_beat =
                Duration::from_nanos((self.lateness(now).as_nanos() % period.as_nanos()) as u64);
            self.due.time = self.due.time.max(now);
        }
        let (left, rounding) = round_up(period - since_beat);
        (self.due.time, self.rounding) = (self.due.time + left, rounding);
    }

    fn lateness(&self, now: WallTime) -> Duration {
        now.since(self.due.time) + Duration::from_nanos(self.rounding.into())
    }
}

/// The span in whole microseconds, as an actor's time has them, and the nanoseconds that this has added.
pub(in crate::actor) fn round_up(span: Duration) -> (Duration, u16) {
    let added = span.subsec_nanos().next_multiple_of(1000) - span.subsec_nanos();
    (span.saturating_add(Duration::from_nanos(added.into())), added as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_that_skips_keeps_its_beat_and_counts_every_period_once() {
        let (period, random) = (Duration::from_secs(1) / 60, &mut fastrand::Rng::with_seed(1));
        let (after, rounding) = round_up(period);
        let mut timer = Timer {
            due: Due { time: WallTime(0) + after, number: 1 },
            rounding,
            repeat: Repeat::Skipping { period, failed: 0 },
            message: Message { name: "tick".into(), body: Default::default() },
            originator: Originator::default(),
        };
        let mut periods = 0;
        for _ in 0..10_000 {
            let now = timer.due.time + Duration::from_micros(random.u64(..60_000));
            periods += 1 + timer.missed(now) as u32;
            timer.wind(now);
            assert!(timer.due.time > now);
            assert_eq!(timer.due.time, WallTime(0) + round_up(period * (periods + 1)).0);
        }
    }

    #[test]
    fn format_9_had_an_optional_period_in_the_place_of_repeat() {
        let period = Duration::from_millis(50);
        for (old, new) in [(None, Repeat::Never), (Some(period), Repeat::CatchingUp(period))] {
            assert_eq!(crate::encoding::recode(&old), Ok(new));
        }
    }
}
