//! An actor's time, which never goes back and never stands still.

use std::time::Duration;

use crate::api::tuning::actors::SLEW;
use crate::api::tuning::liveness::CLOCK_TOLERANCE;
use crate::stored::Sleep;
use crate::time::{Instant, Jumps, Now, WallTime};

/// It is the wall clock, unless the actor has seen a later time: on another node, or before this
/// node's clock was set back. Waiting for the wall clock would then stop its timers for as long as
/// a clock was wrong, so it goes on from that time by the monotonic clock.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Clock {
    /// The actor's time at `since`.
    was: WallTime,
    since: Instant,
    /// A reading on this node, with which the actor's timers agree.
    pub(super) checked: Option<Now>,
}

impl Clock {
    /// The clock of an actor that sleeps. It runs on, as it would if the actor were awake.
    pub(crate) fn of_sleeper(sleep: Sleep, now: Now) -> Self {
        let at_the_start = Self { was: sleep.own_time, since: Instant(0), checked: None };
        let slept = Instant(0) + now.wall.since(sleep.wall_time);
        let mut clock = Self { was: at_the_start.own(slept), since: now.instant, checked: None };
        clock.take_jump(now);
        clock
    }

    /// Never reads less than `time` from now on.
    pub(crate) fn reach(&mut self, time: WallTime, now: Instant) {
        if time > self.own(now) {
            (self.was, self.since) = (time, now);
        }
    }

    pub(crate) fn read(&self, now: Now) -> WallTime {
        now.wall.max(self.own(now.instant))
    }

    /// How far it has jumped ahead of the monotonic clock since this was last asked. Whether the wall
    /// clock was wrong before or is wrong now, that much time hasn't passed for a timer.
    pub(super) fn take_jump(&mut self, now: Now) -> Option<Duration> {
        let time = self.read(now);
        let last = self.checked.replace(Now { wall: time, ..now })?;
        Some(time.since(last.wall + now.instant.since(last.instant)))
            .filter(|it| *it > CLOCK_TOLERANCE)
    }

    /// Takes the reading from which the next jump counts, unless there is one. That of its clock while it
    /// was `asleep` here will do, unless it has run elsewhere since. The actor's timers agreed with the time
    /// `last`, so the reading leaves out the `jumps` that came between the two.
    pub(super) fn check_once(
        &mut self,
        last: WallTime,
        now: Now,
        jumps: &Jumps,
        asleep: Option<Self>,
    ) {
        if self.checked.is_some() {
            return;
        }
        let asleep = asleep.and_then(|it| it.checked).filter(|it| it.wall >= last);
        let reading = asleep.unwrap_or(Now { wall: self.read(now), ..now });
        let missed = jumps.missed_since(last).saturating_sub(jumps.missed_since(reading.wall));
        let before = WallTime(reading.wall.0.saturating_sub(missed.as_micros() as u64));
        self.checked = Some(Now { wall: before.max(last), ..reading });
    }

    /// When it will read `time`, if the wall clock isn't set meanwhile.
    pub(crate) fn when(&self, time: WallTime, now: Now) -> Instant {
        let left = time.since(self.own(now.instant));
        let by_own = left.saturating_add(left / (SLEW - 1) + Duration::from_micros(1));
        now.instant + time.since(now.wall).min(by_own)
    }

    fn own(&self, now: Instant) -> WallTime {
        let passed = now.0.saturating_sub(self.since.0);
        WallTime(self.was.0.saturating_add(passed - passed / u64::from(SLEW)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const NOON: u64 = 1_800_000_000 * SECOND;
    const HOUR: u64 = 3600 * SECOND;

    fn at(micros: u64) -> Now {
        Now { instant: Instant(micros), wall: WallTime(NOON + micros) }
    }

    #[test]
    fn it_is_the_wall_clock_while_that_is_right() {
        let mut clock = Clock::default();
        clock.reach(at(5).wall, at(5).instant);
        assert_eq!(clock.read(at(SECOND)), at(SECOND).wall);
        assert_eq!(clock.when(at(HOUR).wall, at(SECOND)), at(HOUR).instant);
    }

    #[test]
    fn a_clock_that_was_an_hour_ahead_hardly_delays_a_timer() {
        let mut clock = Clock::default();
        clock.reach(WallTime(NOON + HOUR), Instant(0));
        let due = WallTime(NOON + HOUR + 15 * SECOND);
        let rings = clock.when(due, at(0)).0;
        assert_eq!(rings / SECOND, 16);
        assert!(clock.read(at(rings - 10)) < due && due <= clock.read(at(rings)));
        assert_eq!(clock.read(at(16 * HOUR)), at(16 * HOUR).wall);
    }
}
