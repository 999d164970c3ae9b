//! Telling a dead connection from a quiet one, and from a stall of our own process.

use std::time::{Duration, Instant};

use super::Timing;

/// A timer that fires later than this shows that we were stalled, not the door.
const STALL: Duration = Duration::from_millis(100);

/// The most times that a ping's deadline is extended because our own timer was late. There is a
/// limit because a background tab's timers are always late.
const MAX_EXCUSES: u8 = 3;

pub(super) struct Heartbeat {
    /// The start of the silence that counts.
    since: Instant,
    expecting: bool,
    /// Set while a ping is unanswered.
    give_up_at: Option<Instant>,
    excuses: u8,
}

pub(super) enum Verdict {
    Wait,
    Ping,
    Dead,
}

impl Heartbeat {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, expecting: false, give_up_at: None, excuses: 0 }
    }

    pub(super) fn hear(&mut self, now: Instant) {
        *self = Self { expecting: self.expecting, ..Self::new(now) };
    }

    /// Silence counts only from when a frame is expected, since the door had nothing to send
    /// before.
    pub(super) fn expect(&mut self, now: Instant, expecting: bool) {
        if expecting && !self.expecting {
            self.since = now;
        }
        self.expecting = expecting;
    }

    pub(super) fn deadline(&self, timing: &Timing) -> Instant {
        let silence = if self.expecting { timing.busy } else { timing.idle };
        self.give_up_at.unwrap_or(self.since + silence)
    }

    pub(super) fn check(&mut self, now: Instant, timing: &Timing, patience: Duration) -> Verdict {
        let Some(lateness) = now.checked_duration_since(self.deadline(timing)) else {
            return Verdict::Wait;
        };
        if self.give_up_at.is_none() {
            self.give_up_at = Some(now + patience);
            Verdict::Ping
        } else if lateness > STALL && self.excuses < MAX_EXCUSES {
            self.excuses += 1;
            self.give_up_at = Some(now + lateness.min(patience));
            Verdict::Wait
        } else {
            Verdict::Dead
        }
    }
}
