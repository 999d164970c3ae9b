//! How the source of a move learns that the network sends a door's packets to the target.
//!
//! Silence proves nothing, since the door may have no clients just now. So after a silence the
//! source connects to the door itself. The move is confirmed if that connection is accepted, and no
//! packet has come to the source meanwhile.

use crate::api::tuning::doors::QUIET_TIME;
use crate::time::Instant;

#[derive(Debug, Clone, PartialEq, Eq)]
enum Step {
    Listening,
    /// A probe is under way, and is `spoiled` once any packet has come here.
    Probing {
        spoiled: bool,
    },
    Confirmed,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Confirmation {
    step: Step,
    quiet_at: Instant,
    /// Why the last probe failed, unless packets have come since.
    failure: Option<String>,
}

impl Confirmation {
    pub(super) fn new(now: Instant) -> Self {
        Self { step: Step::Listening, quiet_at: now + QUIET_TIME, failure: None }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.step == Step::Confirmed
    }

    pub(super) fn is_probing(&self) -> bool {
        matches!(self.step, Step::Probing { .. })
    }

    pub(super) fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    /// Whether to send a probe now. If so, [`probed`](Self::probed) must follow.
    pub(super) fn start_probe(&mut self, now: Instant) -> bool {
        let starts = self.step == Step::Listening && now >= self.quiet_at;
        if starts {
            self.step = Step::Probing { spoiled: false };
        }
        starts
    }

    pub(super) fn packets_came(&mut self, now: Instant) {
        (self.quiet_at, self.failure) = (now + QUIET_TIME, None);
        self.step = match self.step {
            Step::Probing { .. } => Step::Probing { spoiled: true },
            Step::Listening | Step::Confirmed => Step::Listening,
        };
    }

    pub(super) fn probed(&mut self, result: Result<(), String>, now: Instant) {
        let Step::Probing { spoiled } = self.step else { return };
        self.step = if result.is_ok() && !spoiled { Step::Confirmed } else { Step::Listening };
        (self.quiet_at, self.failure) = (now + QUIET_TIME, result.err());
    }
}
