//! The pace of bulk work, so that a snapshot never queues in front of a player's turn for long.
//!
//! It follows the delay that it causes. Bulk work starts slowly, speeds up while commits are about
//! as quick as they were without it, and backs off when they aren't. So many nodes that drain onto
//! one disk or network share it without being told of each other. And it gives way at once to turns
//! that are waiting.

use std::time::Duration;

use super::record::PIECE_BYTES;
use crate::context::Context;
use crate::time::{Instant, Spell};

/// However large the node's state is, one pass over it takes no longer than this, unless many
/// drains have spread their work over more.
const LONGEST_PASS_SECONDS: u64 = 12;
const LEAST_BYTES_PER_SECOND: u64 = 256 << 10;
/// Bulk work begins at the configured pace halved this many times, or more on a slow beat.
const FIRST_HALVINGS: u32 = 2;
const ROUTINE_HALVINGS: u32 = 3;
const MOST_HALVINGS: u32 = 6;
/// Commits may take this much longer than they do without bulk work, on average.
const TOLERANCE: Duration = Duration::from_millis(3);
const TURNS_MAY_WAIT: Duration = Duration::from_millis(1);

/// The most urgent comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// The log is short of a copy.
    Repair,
    /// A drain or an operator waits for it.
    Awaited,
    /// Nobody waits for it.
    Routine,
}

/// A token bucket of bytes, which may go into debt by a few pieces.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    credit: i64,
    refilled: Instant,
    /// The node's state, as of the last count.
    pub(crate) state_bytes: u64,
    work_bytes: u64,
    halvings: u32,
    /// Whether the pace has held anything back in this tick, and for how many ticks it hasn't.
    held_back: bool,
    idle_ticks: u32,
    pub(crate) turns_waiting: Spell,
    /// Whether bulk work gave way to them in this tick.
    gave_way: bool,
    /// The count and the sum of this tick's commits, and their usual mean.
    commits: (u32, Duration),
    usual: Duration,
    /// Whether the last commits took much longer than that.
    pub(super) overloaded: bool,
}

impl Pace {
    /// Whether another piece may go now. If not, the node wakes when one may.
    pub(crate) fn allows(&mut self, cx: &mut Context, urgency: Urgency) -> bool {
        let rate = self.bytes_per_second(cx, urgency);
        let earned = cx.now.instant.since(self.refilled).as_secs_f64() * rate as f64;
        if earned >= 1.0 {
            self.refilled = cx.now.instant;
            self.earn(earned as usize);
        }
        if self.credit < 0 {
            self.held_back |= urgency != Urgency::Routine;
            let wait = Duration::from_secs_f64(-self.credit as f64 / rate as f64);
            cx.wake_at(cx.after(wait + Duration::from_micros(10)));
        }
        self.credit >= 0
    }

    fn bytes_per_second(&mut self, cx: &Context, urgency: Urgency) -> u64 {
        // What a drain has moved already is still part of its work.
        self.work_bytes = self.state_bytes.max(if cx.cordoned { self.work_bytes } else { 0 });
        let gives_way = self.turns_waiting.has_lasted(TURNS_MAY_WAIT, cx.now.instant);
        self.gave_way |= gives_way;
        let wanted = match urgency {
            _ if gives_way => 0,
            Urgency::Repair | Urgency::Awaited => cx.config.bulk_bytes_per_second >> self.halvings,
            Urgency::Routine => {
                cx.config.bulk_bytes_per_second >> ROUTINE_HALVINGS.max(self.halvings)
            }
        };
        let spread =
            if urgency == Urgency::Repair { Duration::ZERO } else { cx.exodus.spread(&cx.config) };
        let share = self.work_bytes as f64 / spread.as_secs_f64();
        let rate = (wanted.max(self.work_bytes / LONGEST_PASS_SECONDS) as f64).min(share);
        (rate as u64).max(LEAST_BYTES_PER_SECOND)
    }

    pub(crate) fn spend(&mut self, bytes: usize) {
        self.credit = (self.credit - bytes as i64).max(-4 * PIECE_BYTES as i64);
    }

    fn earn(&mut self, bytes: usize) {
        self.credit = self.credit.saturating_add_unsigned(bytes as u64).min(PIECE_BYTES as i64);
    }

    pub(super) fn note_commit(&mut self, took: Duration) {
        self.commits = (self.commits.0 + 1, self.commits.1 + took);
    }

    pub(super) fn tick(&mut self, beat: Duration, is_alone: bool) {
        let (count, sum) = std::mem::take(&mut self.commits);
        self.idle_ticks = if std::mem::take(&mut self.held_back) { 0 } else { self.idle_ticks + 1 };
        let gave_way = std::mem::take(&mut self.gave_way);
        let Some(mean) = sum.checked_div(count) else { return };
        self.overloaded = mean > self.usual * 2 + TOLERANCE;
        if self.idle_ticks == 0 && self.overloaded {
            self.halvings = MOST_HALVINGS.min(self.halvings + 1);
            if self.halvings == MOST_HALVINGS && is_alone {
                // So little can't be what slows them down, unless many nodes do as much.
                self.usual = (self.usual * 7 + mean) / 8;
            }
        } else if self.idle_ticks == 0 && gave_way {
            // A node with a hot room gives way in every tick, and must not stay at a slow start for that.
            self.halvings =
                FIRST_HALVINGS.clamp(self.halvings.saturating_sub(1), self.halvings + 1);
        } else if self.idle_ticks == 0 {
            self.halvings = self.halvings.saturating_sub(1);
        } else if self.idle_ticks > 2 {
            if is_alone || !self.overloaded {
                self.usual = (self.usual * 7 + mean) / 8;
            }
            // A long beat says that the disk is scarce.
            let slowness = (beat.as_millis() / 4).max(1).ilog2();
            self.halvings = MOST_HALVINGS.min(FIRST_HALVINGS + slowness);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_speeds_up_until_commits_slow_down() {
        let mut pace = Pace::default();
        let mut tick = |commit_ms, held_back| {
            pace.note_commit(Duration::from_millis(commit_ms));
            pace.held_back = held_back;
            pace.tick(Duration::from_millis(2), true);
            pace.halvings
        };
        assert_eq!((0..20).map(|_| tick(1, false)).last(), Some(FIRST_HALVINGS));
        assert_eq!([2, 2, 2, 9, 9, 2].map(|commit_ms| tick(commit_ms, true)), [1, 0, 0, 1, 2, 1]);
    }

    #[test]
    fn work_that_always_gives_way_settles_at_the_first_pace() {
        for halvings in [0, MOST_HALVINGS] {
            let mut pace = Pace { halvings, ..Pace::default() };
            for _ in 0..MOST_HALVINGS {
                pace.note_commit(Duration::from_millis(1));
                (pace.held_back, pace.gave_way) = (true, true);
                pace.tick(Duration::from_millis(20), true);
            }
            assert_eq!(pace.halvings, FIRST_HALVINGS);
        }
    }
}
