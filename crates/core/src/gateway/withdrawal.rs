//! Channels whose client's token no longer covers their actor.
//!
//! Such a channel is *withdrawn*. It takes no more messages, and its actor closes the session behind all that it has
//! committed for it. So its client learns exactly which messages have run, and gets their answers.
//!
//! A client may come back with that token before it has all. If the token is still good, its resume speaks for *nobody*: it asks whether the
//! session exists, which wakes no sleeper, and attaches without claims. An actor takes such an attach only once the
//! session is closed, and otherwise says that the claims are others. The gateway then has it withdraw the session.

use std::sync::Arc;

use decant_wire::{Channel, Code, Failure};

use super::Connection;
use super::admission::not_covered;
use super::channel::{ChannelState, Stage};
use super::renewal::OlderBearer;
use super::watchlist::Watchlist;
use crate::api::trust::KeyName;
use crate::context::partition::Context;
use crate::ids::{ClaimsMark, ConnectionId};
use crate::mail::Bearer;

impl Connection {
    /// Withdraws the channels that its new token doesn't cover.
    pub(super) fn leave_what_is_not_covered(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        watched: &mut Watchlist,
    ) {
        let mut withdrawn = Vec::<Channel>::new();
        for (channel, state) in &mut self.channels {
            state.is_withdrawn |= !self.grant.covers(&state.address);
            withdrawn.extend(state.is_withdrawn.then_some(*channel));
        }
        withdrawn.into_iter().for_each(|channel| self.leave(cx, id, channel, watched));
    }
}

impl ChannelState {
    /// Withdraws a channel that has just been resumed under a token of this key.
    pub(super) fn speak_for_nobody(&mut self, key: KeyName) {
        self.bearer = Arc::new(Bearer { claims: String::new(), mark: ClaimsMark::NOBODY, key });
        let bearer = Some(self.bearer.clone());
        self.older_bearers.push_back(OlderBearer { bearer, upto: u64::MAX, had_expired: true });
        (self.is_withdrawn, self.has_expired_token) = (true, true);
    }

    pub(super) fn speaks_for_nobody(&self) -> bool {
        self.is_withdrawn && self.bearer.mark == ClaimsMark::NOBODY
    }

    /// What its client is told of a close for this reason.
    pub(super) fn reason_for_client(&self, cx: &mut Context, why: &Failure) -> Failure {
        if self.speaks_for_nobody() && matches!(self.stage, Stage::Claimed(_)) {
            // Anybody can make up a resume, and must learn nothing of the actor by that.
            Failure { code: Code::Expired, ..not_covered(cx, &self.address) }
        } else if self.is_withdrawn && matches!(why.code, Code::Left | Code::Denied) {
            not_covered(cx, &self.address)
        } else {
            why.clone()
        }
    }
}
