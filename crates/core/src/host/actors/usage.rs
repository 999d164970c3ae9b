//! What an actor's visits have cost.

use std::time::Duration;

use crate::actor::Report;
use crate::api::tuning::operator::STANDSTILL;
use crate::api::tuning::turns::{
    LONG_SLICE, LONGEST_SLICE, SLICE, SLOW_TURN, SLOW_VISITS_TO_STOP, VISITS_TO_FALL_BEHIND,
};
use crate::api::work::Lane;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(in crate::host) struct Usage {
    /// Where its last visit in each lane ended, on that lane's virtual clock.
    pub(in crate::host) virtual_ends: [Duration; Lane::ALL.len()],
    pub(in crate::host) last_visit: Duration,
    pub(in crate::host) last_cpu_time: Duration,
    /// About when its last visit ended, and how many senders waited for that visit.
    pub(in crate::host) left_worker_at: Instant,
    pub(in crate::host) senders: u32,
    /// How many visits have ended with messages left. One that leaves none lowers this to its length in slices, since
    /// as much has come for the next meanwhile.
    visits_behind: u32,
    /// How many inputs its last visit has left, and how long its visits have lasted since one left none.
    pub(in crate::host) left_waiting: u32,
    behind_us: u32,
    /// Whether some of its last visit's entries found no room in the log.
    pub(in crate::host) has_waited_for_the_log: bool,
    /// What its snapshot has of [passing bytes](crate::actor::Actor::passing_bytes), if this node has taken that.
    pub(in crate::host) passing_bytes: Option<usize>,
    /// How many visits in a row have had a slow turn.
    slow_visits: u32,
    /// Whether a visit was given up, and no quick turn has run since.
    was_given_up: bool,
    /// The time of its longest recent turn. It halves with each visit.
    pub(in crate::host) slowness: Duration,
    pub(in crate::host) turns_this_sweep: u32,
    /// Placement goes by this. By the wall clock, all actors of a starved node would look hot.
    pub(in crate::host) cpu_this_sweep: Duration,
    /// The longest that one of its inputs has waited.
    pub(in crate::host) wait_this_sweep: Duration,
    pub(in crate::host) idle_sweeps: u32,
    /// How many of its last entries in a row did nothing but age its absent sessions.
    pub(in crate::host) ageings: u32,
}

impl Usage {
    /// While its shard `is_closing`, an actor can only become slower, so that the move gets on.
    pub(in crate::host) fn note_visit(&mut self, report: &Report, lane: Lane, is_closing: bool) {
        self.last_visit = report.took;
        self.last_cpu_time = report.cpu_time;
        self.slowness = report.longest_turn.max(self.slowness / 2);
        if report.longest_turn > SLOW_TURN || (is_closing && lane != Lane::Quick) {
            self.slow_visits += 1;
        } else if report.handlers > 0 && !is_closing {
            (self.slow_visits, self.was_given_up) = (0, false);
        }
        self.left_waiting = report.actor.as_ref().map_or(0, |actor| actor.waiting() as u32);
        let is_behind = self.left_waiting > 0;
        let slices = report.cpu_time.div_duration_f32(SLICE) as u32;
        self.visits_behind =
            if is_behind { self.visits_behind + 1 } else { self.visits_behind.min(slices) };
        self.cpu_this_sweep += report.cpu_time;
        self.turns_this_sweep += report.handlers;
        self.wait_this_sweep = self.wait_this_sweep.max(report.longest_wait);
        if report.handlers > 0 {
            self.idle_sweeps = 0;
        }
    }

    /// A sweep that finds the actor idle counts as a visit that took no time.
    pub(in crate::host) fn note_pause(&mut self) {
        self.note_visit(&Report::default(), Lane::Quick, false);
        self.note_time_behind(Duration::ZERO);
    }

    /// The same for sweeps that have skipped it, after one such pause.
    pub(super) fn note_idle_sweeps(&mut self, count: u8) {
        self.idle_sweeps = self.idle_sweeps.saturating_add(count.into());
        self.slowness /= 2_u32.saturating_pow(count.into());
    }

    /// Notes how long its last visit has lasted, with its waits for a worker and for the log.
    pub(in crate::host) fn note_time_behind(&mut self, lasted: Duration) {
        let us = lasted.as_micros().try_into().unwrap_or(u32::MAX);
        self.behind_us = if self.left_waiting > 0 { self.behind_us.saturating_add(us) } else { 0 };
    }

    /// Its next turn may hang too, so a shard that is closing lets it begin none.
    pub(in crate::host) fn note_given_up(&mut self) {
        self.was_given_up = true;
    }

    /// Whether it gets mail faster than its visits run it.
    pub(in crate::host) fn is_behind(&self) -> bool {
        self.visits_behind >= VISITS_TO_FALL_BEHIND
    }

    pub(in crate::host) fn is_overloaded(&self) -> bool {
        self.is_behind() && Duration::from_micros(self.behind_us.into()) >= STANDSTILL
    }

    /// Its slice outside the quick lane. That is long while it is behind, since each trip through the event
    /// loop leaves it idle for a moment.
    pub(in crate::host) fn long_slice(&self, leaves_a_worker: bool) -> Duration {
        let longest = if leaves_a_worker { LONGEST_SLICE } else { LONG_SLICE.1 };
        if self.is_behind() { longest } else { LONG_SLICE.0 }
    }

    /// Whether its next visit may well be long.
    pub(in crate::host) fn is_slow(&self) -> bool {
        self.is_behind() || self.slow_visits >= SLOW_VISITS_TO_STOP || self.was_given_up
    }
}
