//! Tells a slow directory from one that has gone out, while actors wait for a claim.
//!
//! One write can't: its answer is late either way. So a source keeps questions under way, evenly spaced, and times
//! the silence between their answers.

use std::time::Duration;

use crate::api::directory::Txn;
use crate::api::tuning::directory::TXNS_AT_ONCE;
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Pulse {
    /// With the time of each asking.
    asked: Vec<(Write, Instant)>,
    next_at: Instant,
    /// When the first answer came, and the last.
    heard: Option<(Instant, Instant)>,
    /// A directory whose disk is slow answers in bursts, so this may be as long as an answer takes.
    longest_silence: Duration,
    /// Whether a question was both asked and answered since the first answer, so that any such gap has shown.
    is_steady: bool,
}

impl Pulse {
    pub(super) fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        self.asked.retain(|&(write, asked_at)| {
            if cx.writes.verdict(write).is_some() {
                let (first, last) = self.heard.unwrap_or((now, now));
                self.longest_silence = self.longest_silence.max(now.since(last));
                self.is_steady |= asked_at >= first;
                self.heard = Some((first, now));
                return false;
            }
            true
        });
        // The node's other writes keep a transaction for themselves.
        let at_once = TXNS_AT_ONCE - 1;
        if cx.is_past(self.next_at) && self.asked.len() < at_once {
            self.next_at = cx.after(cx.writes.last_answer() / at_once as u32);
            self.asked.push((cx.submit(Txn::default()), now));
        }
    }

    /// When the directory counts as out unless it answers again, once that can be told.
    pub(super) fn lapses_at(&self, cx: &Context) -> Option<Instant> {
        let (_, last) = self.heard.filter(|_| self.is_steady)?;
        Some(last + cx.config.tuning.handoff.wait_for_claim.1.max(self.longest_silence * 3 / 2))
    }

    pub(super) fn stop(self, cx: &mut Context) {
        self.asked.into_iter().for_each(|(write, _)| cx.abandon(write));
    }
}
