//! Whether the event loop still runs, as the clients' thread sees it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use decant_core::api::tuning::liveness::{MOST_TIMEOUT_STRETCH, ROUND_TRIPS_PER_TIMEOUT, TICK};

use crate::tuning::clients::{LATE_PASS_HALF_LIFE, LONGEST_WAIT_SECONDS};

#[derive(Clone)]
pub(super) struct Pulse {
    origin: Instant,
    /// When the loop counts as stopped unless it ends another pass, in milliseconds since then.
    due: Arc<AtomicU64>,
    least_wait: Arc<AtomicU32>,
    /// After such a pause its peers may have given the node up, unless it has been slow before.
    timeout: Duration,
    /// Only the loop's copy keeps these: when it last ended a pass, and the most that one, and two, were lately late.
    last_beat: Instant,
    lateness: Duration,
    repeated_lateness: Duration,
}

impl Pulse {
    pub(super) fn new(timeout: Duration) -> Self {
        let (origin, due) = (Instant::now(), Arc::new((timeout.as_millis() as u64).into()));
        Self {
            origin,
            due,
            least_wait: Arc::default(),
            timeout,
            last_beat: origin,
            lateness: Duration::ZERO,
            repeated_lateness: Duration::ZERO,
        }
    }

    /// A loop that is short of CPU time gets longer, as it does from its peers. Otherwise all clients
    /// that ping would dial another node, and their handshakes would take the time that is left.
    pub(super) fn beat(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.last_beat, now);
        let fading = 0.5f32.powf(gap.div_duration_f32(LATE_PASS_HALF_LIFE));
        let (before, lateness) = (self.lateness, gap.saturating_sub(TICK));
        // One stall says nothing of the next pass, and must not delay leaving a node that then dies.
        let again = before.min(lateness).max(self.repeated_lateness.mul_f32(fading));
        (self.lateness, self.repeated_lateness) = (before.mul_f32(fading).max(lateness), again);
        self.least_wait.store(((again * 2).as_secs() as u32).min(LONGEST_WAIT_SECONDS), Relaxed);
        let timeout = (self.timeout + self.lateness * ROUND_TRIPS_PER_TIMEOUT)
            .min(self.timeout * MOST_TIMEOUT_STRETCH);
        self.due.store((now + timeout - self.origin).as_millis() as u64, Relaxed);
    }

    /// For how many seconds a client that pings is told to wait, at least. That is 0 unless pass after pass is long.
    pub(super) fn least_wait(&self) -> u32 {
        self.least_wait.load(Relaxed)
    }

    pub(super) fn has_stopped(&self, now: Instant) -> bool {
        now > self.origin + Duration::from_millis(self.due.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_has_been_slow_is_given_longer_until_it_is_quick_again() {
        let second = Duration::from_secs(1);
        let mut pulse = Pulse::new(second * 3 / 2);
        let mut now = pulse.origin;
        let mut seconds_after = |gap, passes| {
            for _ in 0..passes {
                now += gap;
                pulse.beat(now);
            }
            ((1..).find(|it| pulse.has_stopped(now + second * *it)).unwrap(), pulse.least_wait())
        };
        let runs = [(TICK, 10), (second, 1), (second * 4, 2), (second * 9, 2), (TICK, 300)];
        let seconds = runs.map(|(gap, passes)| seconds_after(gap, passes));
        assert_eq!(seconds, [(2, 0), (6, 0), (16, 7), (16, 16), (2, 0)]);
    }
}
