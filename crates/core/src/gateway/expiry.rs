//! What an expired token can still do.
//!
//! It can bring a broken session back, for a limited time. Only the session's actors know whether
//! there is one, since its last node may be dead. So the connection is welcomed *on trial*: it has a
//! moment to name its channels, and is closed unless an actor knows one of them or it renews.

use std::collections::VecDeque;

use decant_wire::{Code, Failure};
use serde::{Deserialize, Serialize};

use super::admission::{expired, refusal};
use super::{Connection, Gateway, unavailable};
use crate::api::access::{Refused, SubjectId};
use crate::api::tuning::gateway::TRIAL;
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::time::Instant;

/// Whether a connection has shown that it may stay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Standing {
    Admitted,
    OnTrial,
    /// Its trial is over, but some of the actors that it named have yet to answer.
    AwaitsVerdict,
}

/// The connections that are not admitted, each with the time of the next look at it.
pub(super) type Trials = VecDeque<(Instant, ConnectionId)>;

impl Gateway {
    /// Decides on a hello with an expired token and no pass.
    pub(super) fn put_on_trial(cx: &mut Context, new: &mut Connection) -> Result<(), Failure> {
        let resumes = !new.plain && new.epoch.connection > 1;
        if !resumes || cx.now.wall.since(new.grant.expires) > cx.config.access.resume_after_expiry {
            return Err(expired(cx));
        }
        // Otherwise one trial after another would keep a drain from ending.
        if cx.is_cordoned() && cx.view.active().next().is_some() {
            return Err(unavailable());
        }
        new.standing = Standing::OnTrial;
        Ok(())
    }

    pub(super) fn begin_trial(&mut self, cx: &Context, id: ConnectionId) {
        if self.connections[&id].standing != Standing::Admitted {
            self.trials.push_back((cx.after(TRIAL), id));
        }
    }

    pub(super) fn end_trials(&mut self, cx: &mut Context) {
        while let Some(&(_, id)) = self.trials.front().filter(|(due, _)| *due <= cx.now.instant) {
            self.trials.pop_front();
            let connection = self.connections.get_mut(&id);
            let Some(connection) = connection.filter(|it| it.standing != Standing::Admitted) else {
                continue;
            };
            if connection.channels.is_empty() {
                let why = expired(cx);
                self.fail(cx, id, why);
            } else {
                connection.standing = Standing::AwaitsVerdict;
                self.begin_trial(cx, id);
            }
        }
    }

    /// Closes one of the subject's connections whose token has expired, and says whether it had
    /// one. Whoever holds an old token must not keep the subject from logging in with a good one.
    pub(super) fn make_room(&mut self, cx: &mut Context, subject: SubjectId) -> bool {
        let all = self.subjects.connections(subject).iter().map(|id| (*id, &self.connections[id]));
        let stale = all.filter(|(_, it)| it.grant.has_expired(cx.now.wall));
        let first =
            stale.min_by_key(|(_, it)| (it.standing == Standing::Admitted, it.grant.expires));
        let Some((id, _)) = first else { return false };
        let reason = "the subject has too many connections, and this one's token has expired";
        let why = refusal(cx, Refused::Connections, Code::Limited, reason);
        self.fail(cx, id, why);
        true
    }
}
