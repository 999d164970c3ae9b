//! How long this node's work waits: for its loop to come round, and for its log to commit.

use std::time::Duration;

use crate::api::tuning::liveness::TICK;
use crate::api::tuning::pace::{
    MOST_STRETCH, PEAK_DECAY, PEAK_RISE, PEAKS_PER_DEADLINE, SLOWEST_COMMIT, WAIT_TOLERANCE,
};
use crate::time::RoundTrip;

#[derive(Debug, Clone, Default)]
pub(crate) struct Pressure {
    /// This tick's commits: how many, and how long they took in all.
    commits: (u32, Duration),
    /// The most that a pass of the loop was late in this tick.
    lateness: Duration,
    /// The wait in the last tick, the usual wait on this node, and a peak that decays over time.
    wait: Duration,
    usual: Option<Duration>,
    peak: Duration,
    /// How long commits have lately taken, however long that was.
    commit: RoundTrip,
}

impl Pressure {
    pub(crate) fn note_commit(&mut self, took: Duration) {
        self.commits = (self.commits.0 + 1, self.commits.1 + took.min(SLOWEST_COMMIT));
        self.commit.note(took);
    }

    pub(crate) fn note_pass(&mut self, lateness: Duration) {
        self.lateness = self.lateness.max(lateness);
    }

    pub(crate) fn tick(&mut self) {
        let ((count, sum), lateness) =
            (std::mem::take(&mut self.commits), std::mem::take(&mut self.lateness));
        self.peak -= self.peak / PEAK_DECAY;
        if let Some(commit) = sum.checked_div(count) {
            self.wait = commit.max(lateness.min(self.peak + PEAK_RISE) / 2);
            // The usual wait follows a fall quickly and a rise slowly, so a burst doesn't raise it.
            let usual = self.usual.unwrap_or(self.wait);
            let parts = if self.wait < usual { 4 } else { 4 * PEAK_DECAY };
            self.usual = Some((usual * (parts - 1) + self.wait.min(SLOWEST_COMMIT)) / parts);
        } else {
            // A drain closes its log before its clients have left, so its last commit must not count for good.
            self.wait -= self.wait / 4;
        }
        self.peak = self.wait.max(lateness).clamp(self.peak, self.peak + PEAK_RISE);
    }

    /// Whether work now waits clearly longer than it usually does.
    pub(crate) fn is_high(&self) -> bool {
        self.usual.is_some_and(|usual| self.wait > usual * 2 + WAIT_TOLERANCE)
    }

    pub(crate) fn usual_commit(&self) -> Duration {
        self.commit.usual()
    }

    /// A time that few commits exceed, once there has been one.
    pub(crate) fn slow_commit(&self) -> Option<Duration> {
        self.commit.timeout()
    }

    /// The longest recent wait.
    pub(crate) fn peak(&self) -> Duration {
        self.peak
    }

    /// How long to wait for a peer that would answer within `deadline` on an idle cluster. Under
    /// load a late answer seldom means a failure, and treating it as one adds to the load.
    pub(crate) fn stretch(&self, deadline: Duration, peers_peak: Duration) -> Duration {
        let extra = self.peak.max(peers_peak).saturating_mul(PEAKS_PER_DEADLINE);
        deadline.saturating_add(extra).min(deadline * MOST_STRETCH)
    }

    /// The same for a number of ticks, rounded down.
    pub(crate) fn stretch_ticks(&self, ticks: u32) -> u32 {
        (self.stretch(TICK * ticks, Duration::ZERO).as_millis() / TICK.as_millis()) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(pressure: &mut Pressure, commit_ms: u64, late_ms: u64) -> bool {
        pressure.note_commit(Duration::from_millis(commit_ms));
        pressure.note_pass(Duration::from_millis(late_ms));
        pressure.tick();
        pressure.is_high()
    }

    #[test]
    fn it_is_high_only_against_what_is_usual_on_this_machine() {
        for usual in [1, 15] {
            let pressure = &mut Pressure::default();
            assert!(!(0..50).any(|_| tick(pressure, usual, 0)));
            assert!((0..10).all(|_| tick(pressure, 3 * usual + 4, 0)));
            assert!(!tick(pressure, usual, 0));
        }
    }

    #[test]
    fn it_falls_once_the_log_has_closed_on_a_slow_commit() {
        let pressure = &mut Pressure::default();
        assert_eq!([5, 50].map(|commit_ms| tick(pressure, commit_ms, 0)), [false, true]);
        pressure.tick();
        assert!(pressure.is_high(), "the next commit may only be slower still");
        (0..5).for_each(|_| pressure.tick());
        assert!(!pressure.is_high());
    }

    #[test]
    fn one_freeze_is_not_taken_for_an_overload_but_many_late_passes_are() {
        let (pressure, timeout) = (&mut Pressure::default(), Duration::from_millis(1500));
        tick(pressure, 1, 5000);
        pressure.tick();
        assert!(pressure.stretch(timeout, Duration::ZERO) <= 2 * timeout);
        (0..3).for_each(|_| _ = tick(pressure, 1, 1000));
        assert_eq!(pressure.stretch(timeout, Duration::ZERO), 4 * timeout);
    }

    #[test]
    fn a_late_loop_stretches_deadlines_for_a_while_and_within_bounds() {
        let (pressure, second) = (&mut Pressure::default(), Duration::from_secs(1));
        tick(pressure, 1, 200);
        assert_eq!(pressure.stretch(second, Duration::ZERO), 2 * second);
        assert_eq!(pressure.stretch(second, 60 * second), 4 * second);
        (0..200).for_each(|_| _ = tick(pressure, 1, 0));
        assert!(pressure.stretch(second, Duration::ZERO) < second.mul_f32(1.01));
    }
}
