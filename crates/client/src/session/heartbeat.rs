//! Telling a silent connection from a quiet one, from a slow one, and from a stall of our own process.

use std::time::{Duration, Instant};

use super::Timing;

/// A timer that fires later than this shows that we were stalled, not the door.
const STALL: Duration = Duration::from_millis(100);

/// The most times that a ping's deadline is extended because our own timer was late. There is a
/// limit because a background tab's timers are always late.
const MAX_EXTENSIONS: u8 = 3;

/// A slow answer to a ping is remembered this long.
const SLOWNESS_LASTS: Duration = Duration::from_secs(30);
/// It is forgotten sooner once a connection speaks that has kept no ping waiting for the first of
/// these during the second. One stall that is over must not delay leaving a node that dies.
const QUICK_RUN: (Duration, Duration) = (Duration::from_millis(750), Duration::from_secs(3));
/// The most that the first counts for, and the most that any does. In between it can double with each,
/// so that dials back off from one silence to the next and don't feed an overload.
const MAX_SLOWNESS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(15));

pub(super) struct Heartbeat {
    /// The start of the silence that counts.
    since: Instant,
    expecting: bool,
    /// The door has said that it may be silent until then.
    behind_until: Instant,
    /// A second ping would only wait behind the first.
    awaits_pong: bool,
    stage: Stage,
    /// The longest recent wait after a ping, and when it is forgotten.
    slowness: (Duration, Instant),
    quick_since: Instant,
}

enum Stage {
    Heard,
    Pinged { at: Instant, due: Instant, extensions: u8 },
    Silent { since: Instant },
}

pub(super) enum Verdict {
    Wait,
    Ping,
    Silent,
}

impl Heartbeat {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            since: now,
            expecting: false,
            behind_until: now,
            awaits_pong: false,
            stage: Stage::Heard,
            slowness: (Duration::ZERO, now),
            quick_since: now,
        }
    }

    /// Forgets all but the slowness, which may lie in a path that the next connection takes too.
    pub(super) fn restart(&mut self, now: Instant) {
        *self = Self { slowness: self.slowness, ..Self::new(now) };
    }

    pub(super) fn hear(&mut self, now: Instant) {
        if let Stage::Pinged { at: pinged, extensions: 0, .. } | Stage::Silent { since: pinged } =
            self.stage
        {
            let known = self.slowness(now);
            let wait = (now - pinged).min((known * 2).clamp(MAX_SLOWNESS.0, MAX_SLOWNESS.1));
            if wait * 2 >= known {
                self.slowness = (wait.max(known), now + SLOWNESS_LASTS);
            }
            if wait >= QUICK_RUN.0 {
                self.quick_since = now;
            }
        }
        if now >= self.quick_since + QUICK_RUN.1 {
            self.slowness.0 = Duration::ZERO;
        }
        (self.since, self.stage) = (now, Stage::Heard);
    }

    pub(super) fn hear_pong(&mut self) {
        self.awaits_pong = false;
    }

    pub(super) fn hear_behind(&mut self, until: Instant) {
        self.behind_until = until;
    }

    /// Silence counts only from when a frame is expected, since the door had nothing to send
    /// before.
    pub(super) fn expect(&mut self, now: Instant, expecting: bool) {
        if expecting && !self.expecting {
            self.since = now;
        }
        self.expecting = expecting;
    }

    /// How long the door has lately taken to answer a ping.
    pub(super) fn slowness(&self, now: Instant) -> Duration {
        if now < self.slowness.1 { self.slowness.0 } else { Duration::ZERO }
    }

    /// When the ping was due that a silent connection hasn't answered.
    pub(super) fn silent_since(&self) -> Option<Instant> {
        match self.stage {
            Stage::Silent { since } => Some(since),
            Stage::Heard | Stage::Pinged { .. } => None,
        }
    }

    pub(super) fn deadline(&self, timing: &Timing) -> Option<Instant> {
        let quiet = if self.expecting { timing.busy } else { timing.idle };
        match self.stage {
            Stage::Heard => Some(self.behind_until.max(self.since + quiet)),
            Stage::Pinged { due, .. } => Some(due),
            Stage::Silent { .. } => None,
        }
    }

    pub(super) fn check(&mut self, now: Instant, timing: &Timing, patience: Duration) -> Verdict {
        let lateness = self.deadline(timing).and_then(|at| now.checked_duration_since(at));
        let Some(lateness) = lateness else { return Verdict::Wait };
        match &mut self.stage {
            Stage::Pinged { due, extensions, .. }
                if lateness > STALL && *extensions < MAX_EXTENSIONS =>
            {
                (*due, *extensions) = (now + lateness.min(patience), *extensions + 1);
                Verdict::Wait
            }
            &mut Stage::Pinged { at, .. } => {
                self.stage = Stage::Silent { since: at };
                Verdict::Silent
            }
            Stage::Heard | Stage::Silent { .. } => {
                self.stage = Stage::Pinged { at: now, due: now + patience, extensions: 0 };
                let has_pinged = std::mem::replace(&mut self.awaits_pong, true);
                if has_pinged { Verdict::Wait } else { Verdict::Ping }
            }
        }
    }
}
