//! What an expired token can still do.
//!
//! It can bring a broken session back, for a limited time. Only the session's actors know whether
//! there is one, since its last node may be dead. So the connection is welcomed *on trial*: it has a
//! moment to name its channels, and is closed unless an actor knows one of them or it renews.
//!
//! A spare names no channel while its client waits for the old connection, so its trial goes on.
//! So does that of a connection whose actors are slow to answer. Neither outlasts the token's time to resume, nor a drain.

use std::collections::VecDeque;

use decant_wire::{ClientFrame, Code, Failure};
use serde::{Deserialize, Serialize};

use super::admission::{expired, refusal};
use super::{Connection, Gateway, unavailable};
use crate::api::access::{Refused, SubjectId};
use crate::api::client::Grant;
use crate::api::tuning::gateway::TRIAL;
use crate::context::partition::Context;
use crate::ids::ConnectionId;
use crate::time::Instant;

/// Whether a connection has shown that it may stay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Standing {
    Admitted,
    /// It is on trial, and has named no channel yet.
    Idle,
    /// The same, but it has probed.
    Spare,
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
        if !resumes || is_too_old(cx, &new.grant) {
            return Err(expired(cx));
        }
        // One trial after another would keep its drain from ending.
        if cx.outlook.is_leaving {
            return Err(unavailable());
        }
        new.standing = Standing::Idle;
        Ok(())
    }

    pub(super) fn begin_trial(&mut self, cx: &Context, id: ConnectionId) {
        let connection = self.connections.get_mut(&id);
        if let Some(connection) = connection.filter(|it| it.standing != Standing::Admitted) {
            connection.trial_ends = cx.after(TRIAL);
            self.trials.push_back((connection.trial_ends, id));
        }
    }

    /// The time to name channels counts from the first, however long the connection was unused.
    pub(super) fn follow_trial(&mut self, cx: &Context, id: ConnectionId, frame: &ClientFrame) {
        let standing = match frame {
            ClientFrame::Probe { .. } => Standing::Spare,
            ClientFrame::Join { .. } | ClientFrame::Resume { .. } => Standing::OnTrial,
            _ => return,
        };
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if matches!(connection.standing, Standing::Idle | Standing::Spare) {
            connection.standing = standing;
            if standing == Standing::OnTrial {
                self.begin_trial(cx, id);
            }
        }
    }

    pub(super) fn end_trials(&mut self, cx: &mut Context) {
        while let Some(&(due, id)) = self.trials.front().filter(|(due, _)| *due <= cx.now.instant) {
            self.trials.pop_front();
            let connection = self.connections.get_mut(&id);
            let Some(connection) = connection.filter(|it| it.trial_ends == due) else { continue };
            let may_go_on = !is_too_old(cx, &connection.grant) && !cx.outlook.is_leaving;
            // No actor has heard of a join that is put off, and nothing else would end its wait.
            let may_get_a_verdict = connection.channels.values().any(|it| !it.is_put_off());
            match connection.standing {
                Standing::Admitted => {}
                Standing::OnTrial | Standing::AwaitsVerdict if connection.channels.is_empty() => {
                    let why = expired(cx);
                    self.fail(cx, id, why);
                }
                Standing::Spare if may_go_on => self.begin_trial(cx, id),
                Standing::OnTrial if may_get_a_verdict => {
                    connection.standing = Standing::AwaitsVerdict;
                    self.begin_trial(cx, id);
                }
                Standing::AwaitsVerdict if may_get_a_verdict && may_go_on => {
                    self.begin_trial(cx, id);
                }
                // Its resumes may be on their way, so the client must not take this for final.
                _ => {
                    let reason = "the token has expired, and no channel was resumed in time";
                    let why = refusal(cx, Refused::ExpiredToken, Code::Unavailable, reason);
                    self.fail(cx, id, why);
                }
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

pub(super) fn is_too_old(cx: &Context, grant: &Grant) -> bool {
    cx.now.wall.since(grant.expires) > cx.config.access.resume_after_expiry
}
