//! The limit on how many of one player's messages a node's actors run.
//!
//! Each gateway holds a player to its rate, but a player can use all gateways at once. Only the owner
//! sees the sum. While a player is over that, its messages are postponed at all of the node's actors.

use std::sync::Arc;

use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::api::tuning::credit::GATEWAYS_PER_PLAYER;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Rates {
    messages: Buckets,
    /// The players that are in debt. Visits share it.
    pub(super) slowed: Arc<Vec<SubjectId>>,
}

impl Rates {
    pub(super) fn charge(&mut self, cx: &mut Context, ran: &[(SubjectId, u64)]) {
        for &(player, count) in ran {
            let debt = self.messages.take(player, count, rate(cx), cx.now.instant);
            if !debt.is_zero() && !self.slowed.contains(&player) {
                Arc::make_mut(&mut self.slowed).push(player);
                cx.notice(Notice::Refused(Refused::Messages));
            }
        }
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if !self.slowed.is_empty() {
            let is_in_debt =
                |it: &SubjectId| self.messages.is_overdrawn(*it, rate(cx), cx.now.instant);
            Arc::make_mut(&mut self.slowed).retain(is_in_debt);
        }
    }
}

fn rate(cx: &Context) -> Rate {
    Rate::per_second(
        cx.config.access.player.messages_per_second.saturating_mul(GATEWAYS_PER_PLAYER),
    )
}
