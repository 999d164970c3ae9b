//! The limits on what one player may use of a node's actors: messages, joins, bytes and sessions.
//!
//! Each gateway holds a player to its limits, but a player can use all gateways at once. Only the owner
//! sees the sum. While a player is over a rate, its messages and joins wait at all of the node's actors.
//! While it has too many sessions, its joins are refused.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::actor::{Report, Used};
use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::api::tuning::credit::GATEWAYS_PER_PLAYER;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Rates {
    messages: Buckets,
    bytes: Buckets,
    /// The players that are in debt. Visits share it.
    pub(super) slowed: Arc<Vec<SubjectId>>,
    /// The open sessions that this sweep has found so far.
    sessions: FxHashMap<SubjectId, usize>,
    /// The players for whom the last sweep found as many as they may have.
    pub(super) crowding: Arc<FxHashSet<SubjectId>>,
}

impl Rates {
    pub(super) fn charge(&mut self, cx: &mut Context, report: &Report) {
        let ((message_rate, byte_rate), now) = (rates(cx), cx.now.instant);
        for &(player, Used { messages, bytes }) in &report.players {
            let ran_too_many = !self.messages.take(player, messages, message_rate, now).is_zero();
            let sent_too_much = !self.bytes.take(player, bytes, byte_rate, now).is_zero();
            if (ran_too_many || sent_too_much) && !self.slowed.contains(&player) {
                Arc::make_mut(&mut self.slowed).push(player);
                let what = if ran_too_many { Refused::Messages } else { Refused::Bytes };
                cx.notice(Notice::Refused(what));
            }
        }
        report.sessions.iter().for_each(|it| *self.sessions.entry(*it).or_default() += 1);
        (0..report.refused_joins).for_each(|_| cx.notice(Notice::Refused(Refused::Sessions)));
    }

    /// Counting with each join and close would be exact. This is a sweep late, in which the rate of
    /// joins bounds what a player can add, and it needs nothing of a move.
    pub(super) fn begin_sweep(&mut self, most_sessions: usize) {
        let counts = std::mem::take(&mut self.sessions).into_iter();
        let crowding = counts.filter(|(_, count)| *count >= most_sessions);
        self.crowding = Arc::new(crowding.map(|(player, _)| player).collect());
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if !self.slowed.is_empty() {
            let ((message_rate, byte_rate), now) = (rates(cx), cx.now.instant);
            let is_in_debt = |it: &SubjectId| {
                self.messages.is_overdrawn(*it, message_rate, now)
                    || self.bytes.is_overdrawn(*it, byte_rate, now)
            };
            Arc::make_mut(&mut self.slowed).retain(is_in_debt);
        }
    }
}

/// Those of messages and of bytes.
fn rates(cx: &Context) -> (Rate, Rate) {
    let rate = |each: u64| Rate::per_second(each.saturating_mul(GATEWAYS_PER_PLAYER));
    let player = &cx.config.access.player;
    (rate(player.messages_per_second), rate(player.bytes_per_second))
}

pub(super) fn most_sessions(cx: &Context) -> usize {
    cx.config.access.player.sessions.saturating_mul(GATEWAYS_PER_PLAYER as usize)
}
