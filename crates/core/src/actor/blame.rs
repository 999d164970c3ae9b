//! Whose fault it is that a session's deliveries are unconfirmed.
//!
//! An actor can't tell a client that doesn't read from a node that doesn't deliver. So as a backlog
//! grows it asks the gateway, and *excuses* what has waited for the node. Until it has an answer, the
//! backlog counts as it did at the last one. A slow node is late with that answer too.
//!
//! What has been written isn't the client's fault at once. A node that catches up fills the socket's
//! buffers faster than any client reads, and one that is behind with reading doesn't see the
//! confirmations. So an excuse is followed by a [`Grace`]. And a client can't help that the answers to its
//! asks come all at once, so there is [`Patience`] for those.

use crate::api::tuning::actors::{QUESTIONS_PER_BACKLOG, SWEEPS_TO_STAY_STUCK, TIME_TO_CONFIRM};
use crate::mail::Culprit;
use crate::time::Instant;

/// All sizes are parts of a session's backlog. A move loses them.
#[derive(Debug, Default)]
pub(super) struct Blame {
    excused: usize,
    /// What counted against the client at the last answer.
    judged: usize,
    /// What counted when the open question was asked.
    asked_at: Option<usize>,
    /// For how many sweeps all answers have said that the client is stuck, if the last one has.
    stuck_sweeps: Option<u32>,
    /// Whether the last answer has named the client.
    is_client_slow: bool,
}

impl Blame {
    /// What counts against a client that is away, since nobody answers for it.
    pub(super) fn unexcused(&self, backlog: usize) -> usize {
        backlog.saturating_sub(self.excused)
    }

    /// What counts against one that is connected.
    pub(super) fn counted(&self, backlog: usize) -> usize {
        let most = if self.asked_at.is_some() { self.judged } else { usize::MAX };
        self.unexcused(backlog).min(most)
    }

    /// Whether it is the node that is waited for now, as far as is known. An excuse outlasts that.
    pub(super) fn may_wait_for_node(&self) -> bool {
        self.asked_at.is_some() || !self.is_client_slow
    }

    /// Whether to ask the gateway again because of an excuse.
    pub(super) fn asks_again(&mut self, backlog: usize) -> bool {
        self.excused > 0 && self.asks_anyway(backlog)
    }

    /// The same for any reason. It is false only if a question is open.
    pub(super) fn asks_anyway(&mut self, backlog: usize) -> bool {
        let asks = self.asked_at.is_none();
        if asks {
            self.asked_at = Some(self.unexcused(backlog));
        }
        asks
    }

    /// Whether to ask the gateway now. If it is time to `repeat`, a question may have been lost, and an
    /// excuse may have ended.
    pub(super) fn asks(&mut self, backlog: usize, limit: usize, repeat: bool) -> bool {
        self.excused = self.excused.min(backlog);
        self.stuck_sweeps = self.stuck_sweeps.map(|sweeps| sweeps + u32::from(repeat));
        let unexcused = self.unexcused(backlog);
        self.judged = self.judged.min(unexcused);
        // One that its grace has saved isn't asked about without end, since an open question can hold its actor.
        let (step, is_saved) = (self.judged + limit / QUESTIONS_PER_BACKLOG, self.judged > limit);
        let has_grown = unexcused > if is_saved { step } else { step.min(limit) };
        let asks = match self.asked_at {
            Some(_) => repeat,
            None => has_grown || (repeat && (self.excused > 0 || is_saved)),
        };
        if asks {
            self.asked_at.get_or_insert(unexcused);
        }
        asks
    }

    pub(super) fn excused(&self) -> usize {
        self.excused
    }

    pub(super) fn excuse(&mut self, bytes: usize) {
        self.excused += bytes;
    }

    /// What the node has delivered no longer waits for it.
    pub(super) fn note_undelivered(&mut self, bytes: impl FnOnce() -> usize) {
        if self.excused > 0 {
            self.excused = self.excused.min(bytes());
        }
    }

    /// Takes the gateway's answer, and returns what counts against the client now.
    pub(super) fn judge(&mut self, culprit: Culprit, backlog: usize, undelivered: usize) -> usize {
        let Some(asked_at) = self.asked_at.take() else { return 0 };
        self.is_client_slow = !matches!(culprit, Culprit::Node);
        let is_stuck = matches!(culprit, Culprit::StuckClient);
        self.stuck_sweeps = is_stuck.then(|| self.stuck_sweeps.unwrap_or(0));
        let excused = match culprit {
            Culprit::Node => backlog,
            // It is not to blame for the time that the question took.
            Culprit::SlowClient => backlog.saturating_sub(asked_at),
            // A path can stall for a moment, and does while a slow node moves the socket.
            Culprit::StuckClient if self.stuck_sweeps < Some(SWEEPS_TO_STAY_STUCK) => self.excused,
            Culprit::StuckClient => 0,
        };
        self.excused = excused.min(undelivered);
        self.judged = self.unexcused(backlog);
        self.judged
    }
}

/// The most that was the node's doing, in this sweep and in the last. No session is closed for that much.
/// But no actor waits for it, since its own hold may be why the client isn't read.
#[derive(Debug, Default)]
pub(super) struct Grace([usize; 2]);

impl Grace {
    pub(super) fn grant(&mut self, bytes: usize) {
        self.0[0] = self.0[0].max(bytes);
    }

    pub(super) fn note_sweep(&mut self) {
        self.0 = [0, self.0[0]];
    }

    pub(super) fn bytes(&self) -> usize {
        self.0[0].max(self.0[1])
    }
}

/// The time that a client gets to confirm something, while only answers have it over its limit. They
/// still count for its subject and for its actor.
#[derive(Debug, Default)]
pub(super) struct Patience {
    /// The last delivery that it had confirmed when that time began.
    received: u64,
    stage: Stage,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Stage {
    #[default]
    Unused,
    Begun,
    Until(Instant),
    Over,
}

impl Patience {
    /// Whether it is over for a client that has confirmed this delivery. If that is news, it begins anew.
    pub(super) fn is_over(&mut self, received: u64) -> bool {
        if self.stage == Stage::Unused || received != self.received {
            *self = Self { received, stage: Stage::Begun };
        }
        self.stage == Stage::Over
    }

    pub(super) fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Begun | Stage::Until(_))
    }

    /// Returns whether it has just ended.
    pub(super) fn ends(&mut self, now: Instant) -> bool {
        self.stage = match self.stage {
            Stage::Begun => Stage::Until(now + TIME_TO_CONFIRM),
            Stage::Until(end) if end <= now => Stage::Over,
            _ => return false,
        };
        self.stage == Stage::Over
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 1000;

    #[test]
    fn a_client_that_reads_too_slowly_or_confirms_nothing_reaches_its_limit() {
        for (culprit, has_it_all) in [(Culprit::SlowClient, false), (Culprit::Node, true)] {
            let mut blame = Blame::default();
            let is_over = |backlog: &usize| {
                let undelivered = if has_it_all { 0 } else { *backlog };
                blame.asks(*backlog, LIMIT, false)
                    && blame.judge(culprit, *backlog, undelivered) > LIMIT
            };
            assert_eq!((0..10 * LIMIT).find(is_over), Some(LIMIT + 1));
        }
    }

    #[test]
    fn an_excuse_ends_once_the_node_has_delivered() {
        let mut blame = Blame::default();
        assert!(blame.asks(5000, LIMIT, false));
        assert_eq!(blame.judge(Culprit::Node, 5000, 5000), 0);
        assert!(!blame.asks(5000, LIMIT, false));
        blame.note_undelivered(|| 100);
        assert!(blame.asks(5000, LIMIT, false));
        assert_eq!(blame.judge(Culprit::Node, 5000, 100), 4900);
    }

    /// A socket that is being moved by a starved node looks stuck too.
    #[test]
    fn only_a_client_that_stays_stuck_loses_its_excuses() {
        let mut blame = Blame::default();
        let mut answer = |culprit| {
            assert!(blame.asks(5000, LIMIT, true));
            blame.judge(culprit, 5000, 5000)
        };
        let [node, stuck] = [Culprit::Node, Culprit::StuckClient];
        let answers = [node, stuck, stuck, node, stuck, stuck, stuck, stuck];
        assert_eq!(answers.map(&mut answer), [0, 0, 0, 0, 0, 0, 0, 5000]);
    }
}
