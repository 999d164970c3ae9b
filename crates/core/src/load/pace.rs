//! The pace of bulk work, so that an image never queues in front of a player's turn for long.
//!
//! It follows the delay that it causes. Bulk work starts slowly, speeds up while the pressure stays
//! as it was, and backs off when that rises. So many nodes that drain onto one disk or network
//! share it without being told of each other.

use std::time::Duration;

use super::{
    BURST_BYTES, FIRST_HALVINGS, LEAST_BYTES_PER_SECOND, LONGEST_COPY, MOST_HALVINGS, Pressure,
    ROUTINE_HALVINGS,
};
use crate::time::Instant;

/// The most urgent comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// The log has too few replicas.
    Repair,
    /// A drain or an operator waits for it.
    Awaited,
    /// Nobody waits for it.
    Routine,
}

/// A token bucket of bytes.
#[derive(Debug)]
pub(crate) struct Pace {
    top_bytes_per_second: u64,
    halvings: u32,
    credit: i64,
    refilled: Instant,
    /// All that a drain has to copy, and the least time that it should take over that.
    work_bytes: u64,
    spread: Duration,
    /// How many ticks have passed since the budget last delayed work that somebody waits for.
    idle_ticks: u32,
}

impl Pace {
    pub(crate) fn new(top_bytes_per_second: u64) -> Self {
        Self {
            top_bytes_per_second,
            halvings: FIRST_HALVINGS,
            credit: 0,
            refilled: Instant::default(),
            work_bytes: 0,
            spread: Duration::ZERO,
            idle_ticks: u32::MAX,
        }
    }

    /// Whether another piece may go now, or else when.
    pub(crate) fn allows(&mut self, now: Instant, urgency: Urgency) -> Result<(), Instant> {
        let rate = self.bytes_per_second(urgency) as f64;
        let earned = now.since(self.refilled).as_secs_f64() * rate;
        if earned >= 1.0 {
            self.refilled = now;
            self.credit = self.credit.saturating_add(earned as i64).min(BURST_BYTES);
        }
        if self.credit >= 0 {
            return Ok(());
        }
        if urgency != Urgency::Routine {
            self.idle_ticks = 0;
        }
        Err(now + Duration::from_secs_f64(-self.credit as f64 / rate) + Duration::from_micros(10))
    }

    fn bytes_per_second(&self, urgency: Urgency) -> u64 {
        let least_halvings = if urgency == Urgency::Routine { ROUTINE_HALVINGS } else { 0 };
        let wanted = self.top_bytes_per_second >> self.halvings.max(least_halvings);
        let spread = if urgency == Urgency::Repair { Duration::ZERO } else { self.spread };
        let share = self.work_bytes as f64 / spread.as_secs_f64();
        let rate = (wanted.max(self.work_bytes / LONGEST_COPY.as_secs()) as f64).min(share);
        (rate as u64).max(LEAST_BYTES_PER_SECOND)
    }

    pub(crate) fn spend(&mut self, bytes: usize) {
        self.credit = (self.credit - bytes as i64).max(-2 * BURST_BYTES);
    }

    /// By how much drains that run at once should slow down just now: from 1 to 3.
    pub(crate) fn slowdown(&self) -> f64 {
        1.0 + 2.0 * f64::from(self.halvings) / f64::from(MOST_HALVINGS)
    }

    /// `state_bytes` is the size of the node's awake actors, and of its log if that is being copied
    /// too. If the node drains, `spread` is the least time that it should take.
    pub(crate) fn tick(&mut self, pressure: &Pressure, state_bytes: u64, spread: Option<Duration>) {
        // What a drain has moved already is still part of its work.
        self.work_bytes = state_bytes.max(if spread.is_some() { self.work_bytes } else { 0 });
        self.spread = spread.unwrap_or_default();
        let is_working = self.idle_ticks == 0 || spread.is_some();
        self.halvings = match (is_working, pressure.is_high()) {
            (true, true) => MOST_HALVINGS.min(self.halvings + 1),
            (true, false) => self.halvings.saturating_sub(1),
            (false, _) if self.idle_ticks > 2 => FIRST_HALVINGS,
            (false, _) => self.halvings,
        };
        self.idle_ticks = self.idle_ticks.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_speeds_up_until_commits_slow_down() {
        let (mut pace, mut pressure) = (Pace::new(1 << 20), Pressure::default());
        let mut tick = |commit_ms, drains: bool| {
            pressure.note_commit(Duration::from_millis(commit_ms));
            pressure.tick();
            pace.tick(&pressure, 0, drains.then_some(Duration::ZERO));
            pace.halvings
        };
        assert_eq!((0..20).map(|_| tick(1, false)).last(), Some(FIRST_HALVINGS));
        assert_eq!([2, 2, 2, 9, 9, 2].map(|commit_ms| tick(commit_ms, true)), [1, 0, 0, 1, 2, 1]);
    }
}
