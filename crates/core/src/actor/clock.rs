//! An actor's time, which never goes back and never stands still.

use std::time::Duration;

use super::Actor;
use super::run::Run;
use super::runtime_state::RuntimeState;
use super::turn::Entry;
use crate::api::tuning::actors::SLEW;
use crate::api::tuning::liveness::{CLOCK_TOLERANCE, LARGE_JUMP};
use crate::encoding::encode_into;
use crate::stored::Sleep;
use crate::time::{Instant, Now, WallTime};
use crate::uptime::{Anchor, Uptime};

/// It is the wall clock, unless the actor has seen a later time: on another node, or before this
/// node's clock was set back. Waiting for the wall clock would then stop its timers for as long as
/// a clock was wrong, so it goes on from that time by the monotonic clock.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Clock {
    /// The actor's time at `since`.
    was: WallTime,
    since: Instant,
    /// A reading on this node, with which the actor's timers agree.
    pub(super) checked: Option<Reading>,
}

/// An actor's time, and the cluster's uptime at that moment.
#[derive(Debug, Clone, Copy)]
pub(super) struct Reading {
    time: WallTime,
    elapsed: Duration,
}

impl Reading {
    /// What the time would be by now, without a jump.
    fn run_on(self, uptime: Uptime) -> WallTime {
        self.time + uptime.elapsed.saturating_sub(self.elapsed)
    }
}

impl Clock {
    /// The clock of an actor that sleeps. It runs on, as it would if the actor were awake. The reading of
    /// the one that it had `before` stands if it has slept since, as through a compaction.
    pub(crate) fn of_sleeper(sleep: Sleep, now: Now, uptime: Uptime, before: Option<Self>) -> Self {
        let at_the_start = Self { was: sleep.own_time, since: Instant(0), checked: None };
        let slept = Instant(0) + now.wall.since(sleep.wall_time);
        // Wall clocks that have been set forward since make the sleep seem longer than the uptime allows.
        let anchor = sleep.anchor.filter(|it| it.first_node == uptime.first_node);
        let most = anchor.map(|it| sleep.own_time.max(it.began + uptime.most()));
        let was = most.into_iter().fold(at_the_start.own(slept), WallTime::min);
        let mut clock = Self { was, since: now.instant, checked: None };
        clock.catch_up(sleep.anchor, now, uptime);
        clock.take_jump(now, uptime);
        let earlier = before.and_then(|it| it.checked).filter(|it| it.time >= sleep.own_time);
        Self { checked: earlier.or(clock.checked), ..clock }
    }

    /// Never reads less than `time` from now on.
    pub(crate) fn reach(&mut self, time: WallTime, now: Instant) {
        if time > self.own(now) {
            (self.was, self.since) = (time, now);
        }
    }

    /// While the wall clocks are set back, they don't show for how long an actor was idle before it came here.
    /// Less than a large jump may be the error of its anchor.
    fn catch_up(&mut self, anchor: Option<Anchor>, now: Now, uptime: Uptime) {
        let reached = anchor.and_then(|it| uptime.reached_by(it));
        if let Some(time) = reached.filter(|it| it.since(self.read(now)) > LARGE_JUMP) {
            self.reach(time, now.instant);
        }
    }

    pub(crate) fn read(&self, now: Now) -> WallTime {
        now.wall.max(self.own(now.instant))
    }

    /// How far it has jumped ahead of the uptime since this was last asked. Whether the wall
    /// clock was wrong before or is wrong now, that much time hasn't passed for a timer.
    pub(super) fn take_jump(&mut self, now: Now, uptime: Uptime) -> Option<Duration> {
        let time = self.read(now);
        let last = self.checked.replace(Reading { time, elapsed: uptime.elapsed })?;
        Some(time.since(last.run_on(uptime))).filter(|it| *it > CLOCK_TOLERANCE)
    }

    /// How far it has jumped ahead of timers that another node may have anchored.
    pub(crate) fn missed_jump(&self, anchor: Option<Anchor>, now: Now, uptime: Uptime) -> Duration {
        let lead = anchor.map(|it| uptime.lead_over(it, self.read(now), now.wall));
        lead.filter(|it| *it > tolerance(uptime)).unwrap_or_default()
    }

    /// Takes the reading from which the next jump counts, unless there is one. It leaves out what the actor
    /// has missed: by its anchor, or by its clock while it was `asleep` here, unless it has run elsewhere since.
    pub(super) fn check_once(
        &mut self,
        runtime: &RuntimeState,
        now: Now,
        uptime: Uptime,
        asleep: Option<Self>,
    ) {
        if self.checked.is_some() {
            return;
        }
        self.catch_up(runtime.anchor.filter(|_| runtime.has_timers()), now, uptime);
        let missed = self.missed_jump(runtime.anchor, now, uptime);
        let by_anchor = WallTime(self.read(now).0.saturating_sub(missed.as_micros() as u64));
        let asleep = asleep.and_then(|it| it.checked).filter(|it| it.time >= runtime.time);
        let time = asleep.map_or(by_anchor, |it| it.run_on(uptime).min(by_anchor));
        self.checked = Some(Reading { time: time.max(runtime.time), elapsed: uptime.elapsed });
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

/// The greatest lead over an anchor that is taken for no jump. A reading that is too low shows as a lead.
fn tolerance(uptime: Uptime) -> Duration {
    CLOCK_TOLERANCE.saturating_add(uptime.error).min(LARGE_JUMP)
}

impl Actor {
    /// By how much its timers must be postponed. A time that only comes back to their anchor puts off none, as
    /// when the actor has arrived while the clocks were set back.
    pub(super) fn jump_of_timers(&mut self, now: Now, uptime: Uptime) -> Option<Duration> {
        let jump = self.clock.take_jump(now, uptime).filter(|_| self.runtime.has_timers())?;
        let anchor = self.runtime.anchor.filter(|it| it.first_node == uptime.first_node);
        let lead = anchor.map_or(jump, |it| uptime.lead_over(it, self.clock.read(now), now.wall));
        Some(jump.min(lead)).filter(|it| *it > CLOCK_TOLERANCE)
    }

    /// Logs a new anchor after a visit's turns, if the last no longer fits its timers. A time that only
    /// falls behind needs none until a turn has gone by it, or an idle actor would write at every sweep.
    pub(super) fn anchor_timers(&mut self, run: &mut Run, uptime: Uptime, were_postponed: bool) {
        let (new, have_changed) = (uptime.anchor(run.time), were_postponed || run.report.turns > 0);
        let fits = |old: Anchor| {
            let (rise, fall) = (new.began.since(old.began), old.began.since(new.began));
            let is_near = if have_changed {
                rise.max(fall) <= CLOCK_TOLERANCE
            } else {
                rise <= tolerance(uptime)
            };
            old.first_node == new.first_node && is_near
        };
        if self.runtime.has_timers() && !self.runtime.anchor.is_some_and(fits) {
            self.runtime.anchor = Some(new);
            encode_into(&mut run.report.entries, &Entry::Anchor(new));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;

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
    fn a_sleepers_new_row_hides_no_small_jump_unless_it_has_run_since() {
        let uptime =
            |seconds| Uptime { elapsed: Duration::from_secs(seconds), ..Uptime::new(NodeId(1)) };
        let asleep_at =
            |now: Now| Sleep { own_time: now.wall, wall_time: now.wall, ..Sleep::default() };
        let first = Clock::of_sleeper(asleep_at(at(0)), at(0), uptime(0), None);
        let later = Now { wall: at(SECOND + SECOND / 2).wall, ..at(SECOND) };
        let jump = |sleep| {
            Clock::of_sleeper(sleep, later, uptime(1), Some(first)).take_jump(later, uptime(1))
        };
        assert_eq!(jump(asleep_at(at(0))), Some(Duration::from_millis(500)));
        assert_eq!(jump(asleep_at(later)), None);
    }

    /// Two nodes whose clocks are ahead can date an uptime for all, and tell all of their time.
    #[test]
    fn only_an_anchor_of_this_uptime_sets_an_actors_time_forward() {
        let (ahead, elapsed) = (WallTime(NOON + HOUR), Duration::ZERO);
        let uptime =
            Uptime { began: Some(ahead), latest: ahead, elapsed, ..Uptime::new(NodeId(1)) };
        let time = |first_node| {
            let mut clock = Clock::default();
            clock.catch_up(Some(Anchor { first_node, began: ahead }), at(0), uptime);
            clock.read(at(0))
        };
        assert_eq!((time(NodeId(1)), time(NodeId(2))), (ahead, at(0).wall));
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
