//! Reading all clients at once, just before each commit of the log.
//!
//! A message can't be answered before the next batch of the log is cut, and all nodes cut their
//! batches on the same multiples of the wall clock. So a busy node leaves its clients' sockets
//! alone until just before that, and then reads them all at once. That adds little delay, and it
//! turns dozens of wake-ups and writes to peers into one of each. If clocks disagree, a message
//! waits one more interval at most. A node that has input for real-time actors reads at once.

use std::time::{Duration, Instant};

use decant_core::{api::beat::Beat, time::WallTime};

use crate::tuning::clients::{BUSY_SOCKETS, COUNTED_FOR};

pub(super) struct Reading {
    pub(super) beat: Beat,
    /// How long before the cut the sockets are read, unless that is over half of the interval.
    lead: Duration,
    /// When they are next read, while reading is aligned with commits.
    next: Option<Instant>,
    counted: (Instant, usize),
    off_until: Instant,
}

impl Reading {
    pub(super) fn new(interval: Duration, lead: Duration) -> Self {
        let now = Instant::now();
        let beat = Beat { interval, doublings: 0, has_real_time: false, is_starved: false };
        Self { beat, lead, next: None, counted: (now, 0), off_until: now }
    }

    /// Reads clients as soon as they send for a while, because sockets are moving and their packets
    /// must not wait.
    pub(super) fn suspend(&mut self, now: Instant) {
        (self.next, self.off_until) = (None, now + COUNTED_FOR * 2);
    }

    /// When to look at the sockets, unless that is whenever one is ready.
    pub(super) fn next(&self) -> Option<Instant> {
        self.next
    }

    /// Notes a look that found this many sockets ready.
    pub(super) fn note(&mut self, sockets: usize, now: Instant, wall: WallTime) {
        let Beat { interval, has_real_time, .. } = self.beat;
        let lead = self.beat.stretch(self.lead).min(interval / 2);
        let is_aligned = self.is_busy(sockets, now)
            && now >= self.off_until
            && !lead.is_zero()
            && !has_real_time;
        self.next = is_aligned.then(|| now + (wall + lead).until_multiple_of(interval));
    }

    fn is_busy(&mut self, sockets: usize, now: Instant) -> bool {
        self.counted.1 += sockets;
        let (since, sockets) = self.counted;
        if now - since < COUNTED_FOR {
            return self.next.is_some();
        }
        self.counted = (now, 0);
        sockets as f64 * self.beat.interval.div_duration_f64(now - since) >= BUSY_SOCKETS
    }
}
