//! Telling a silent connection from a quiet one, from a slow one, and from a stall of our own process.
//!
//! A ping asks the door for heartbeats, which cost less than further pings. While they come, an idle client pings
//! later and has less patience after that, so it gives a silent connection the same time in all.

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
    /// Whether the shorter silence of a client that expects a frame applies.
    is_hurried: bool,
    /// The door has said that it may be silent until then.
    behind_until: Instant,
    /// A second ping would only wait behind the first.
    awaits_pong: bool,
    /// Whether the door sends heartbeats.
    has_heartbeats: bool,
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
    /// With the milliseconds of silence after which the door is to send a heartbeat.
    Ping {
        heartbeat: u32,
    },
    Silent,
}

impl Heartbeat {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            since: now,
            expecting: false,
            is_hurried: false,
            behind_until: now,
            awaits_pong: false,
            has_heartbeats: false,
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
        (self.behind_until, self.has_heartbeats) = (until, false);
    }

    /// The socket's next node knows nothing of the heartbeats.
    pub(super) fn hear_moved(&mut self) {
        self.has_heartbeats = false;
    }

    /// Returns whether this heartbeat ends a silence. It doesn't show that the door hears the client, so it
    /// stands for no frame that the door owes.
    pub(super) fn hear_heartbeat(&mut self) -> bool {
        self.has_heartbeats = true;
        !self.expecting && !self.awaits_pong
    }

    /// How much later the ping goes out, because a heartbeat should come before it.
    fn ping_delay(&self, timing: &Timing) -> Duration {
        if self.has_heartbeats && !self.is_hurried { timing.patience / 2 } else { Duration::ZERO }
    }

    /// Silence counts only from when a frame is expected, since the door had nothing to send
    /// before. But a silence that is nearly too long for a listener isn't begun anew.
    pub(super) fn expect(&mut self, now: Instant, expecting: bool, timing: &Timing) {
        if expecting && !self.is_hurried && now + timing.busy <= self.since + timing.idle {
            (self.since, self.is_hurried) = (now, true);
        }
        self.is_hurried &= expecting;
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
        let quiet = if self.is_hurried { timing.busy } else { timing.idle };
        match self.stage {
            Stage::Heard => {
                Some(self.behind_until.max(self.since + quiet + self.ping_delay(timing)))
            }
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
                let due = now + patience - self.ping_delay(timing);
                self.stage = Stage::Pinged { at: now, due, extensions: 0 };
                self.has_heartbeats = false;
                let has_pinged = std::mem::replace(&mut self.awaits_pong, true);
                let millis = (timing.idle + timing.patience / 3).as_millis();
                let heartbeat = millis.try_into().unwrap_or(u32::MAX);
                if has_pinged { Verdict::Wait } else { Verdict::Ping { heartbeat } }
            }
        }
    }
}
