//! Who may open a connection or a channel: the token and the subject's limits.
//!
//! Only what is new is refused. A socket that moves here and a channel that is resumed are taken
//! whatever the limits say, so that no limit can hold up a drain or cost a message. A resume that
//! the token doesn't cover is [withdrawn](super::withdrawal), or refused if the token has expired too.

use decant_wire::{Address, ClientFrame, Code, DoorFrame, Failure};

use super::expiry::Standing;
use super::flight::Flight;
use super::recall::Recall;
use super::{Connection, Gateway, send};
use crate::api::access::{Refused, SubjectId};
use crate::api::client::Grant;
use crate::api::operator::Notice;
use crate::api::tuning::gateway::{BACKEND_CHANNELS, PLAYER_CHANNELS, PLAYER_JOINS, TRIAL};
use crate::context::partition::Context;
use crate::ids::ConnectionId;

impl Gateway {
    /// Decides on a hello.
    pub(super) fn admit(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        new: &mut Connection,
        has_pass: bool,
    ) -> Result<(), Failure> {
        self.check_grant(cx, &new.grant)?;
        if new.grant.has_expired(cx.now.wall) && !has_pass {
            Self::put_on_trial(cx, new)?;
        }
        // Matches under way go on, so resumes, handovers and the game's own servers get in.
        let is_new_login =
            !has_pass && !new.grant.backend && (new.plain || new.epoch.connection <= 1);
        if is_new_login && let Some(wait) = cx.outlook.retry_after {
            send(cx, id, DoorFrame::Busy { millis: wait.as_millis() as u32 });
            let reason = format!("this node is overloaded; try another door, or again in {wait:?}");
            return Err(refusal(cx, Refused::Overloaded, Code::Unavailable, reason));
        }
        let subject = SubjectId::of(&new.grant.subject);
        let most = cx.config.access.of(new.grant.backend).connections;
        let others = self.subjects.connections(subject);
        let of_its_session = others.iter().filter(|id| self.connections[id].session == new.session);
        // A session may always have a spare, or it could neither hand over nor resume.
        let has_room = others.len() < most
            || of_its_session.count() == 1
            || (new.standing == Standing::Admitted && self.make_room(cx, subject));
        if !has_room {
            let reason = format!("a subject may have {most} connections to one node");
            return Err(refusal(cx, Refused::Connections, Code::Limited, reason));
        }
        Ok(())
    }

    /// Whether the frame goes on to its connection. A refused join or resume is answered here.
    pub(super) fn lets_through(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        frame: &ClientFrame,
    ) -> bool {
        let (channel, actor, binding, ack) = match frame {
            ClientFrame::Join { channel, actor, .. } => (*channel, actor, None, 0),
            ClientFrame::Resume { channel, actor, binding, ack, .. } => {
                (*channel, actor, Some(*binding), *ack)
            }
            _ => return true,
        };
        if !self.put_in_use(cx, id) {
            return false;
        }
        let connection = self.connections.get_mut(&id);
        let Some(connection) = connection.filter(|it| !it.channels.contains_key(&channel)) else {
            return true;
        };
        if let ClientFrame::Join { repeat: Some(repeat), stamp, .. } = *frame
            && let Some(answer) = connection.stop_late_join(cx, channel, (repeat, stamp))
        {
            send(cx, id, answer);
            return false;
        }
        let is_repeat = matches!(frame, ClientFrame::Join { repeat: Some(_), .. });
        // The token may have been good when its client first sent it.
        let awaits_renewal = connection.grant.has_expired(cx.now.wall)
            && (is_repeat
                || connection.recall.is_some()
                || connection.standing != Standing::Admitted);
        // An expired token only continues what it had, so it must not read or end what it doesn't cover.
        let is_current = |it: &Grant| !it.has_expired(cx.now.wall);
        let may_withdraw = is_current(&connection.grant) || is_current(connection.own_grant());
        let may_open = connection.grant.covers(actor) || (binding.is_some() && may_withdraw);
        let verdict = if may_open && connection.recall != Some(Recall::Stranger) {
            check_room(cx, connection, binding.is_some())
        } else {
            Err(not_covered(cx, actor))
        };
        let verdict = verdict.and_then(|()| match binding {
            // It may repeat one that was admitted, and the renewal is only a round trip behind.
            None if awaits_renewal => Ok(()),
            None => self.check_join(cx, id),
            Some(_) => Ok(()),
        });
        let Err(mut why) = verdict else { return true };
        if binding.is_some() {
            // Messages after `ack` may have run over the old connection. This is the only error
            // code that tells the client so.
            why.code = Code::Expired;
        } else if is_repeat {
            why = in_doubt(&why);
        }
        send(cx, id, DoorFrame::Closed { channel, ack, why });
        false
    }

    /// Gives the connection's joins that wait for a renewal the time of a trial.
    pub(super) fn time_waiting_joins(&mut self, cx: &Context, id: ConnectionId) {
        self.waiting_joins.push_back((cx.after(TRIAL), id));
    }

    pub(super) fn end_waits_of_joins(&mut self, cx: &mut Context) {
        while let Some(&(_, id)) = self.waiting_joins.front().filter(|(due, _)| cx.is_past(*due)) {
            self.waiting_joins.pop_front();
            self.judge_waiting_joins(cx, id);
        }
    }

    /// Decides on the joins that have waited for a renewal, once that has come or their time is over.
    pub(super) fn judge_waiting_joins(&mut self, cx: &mut Context, id: ConnectionId) {
        let Some(connection) = self.connections.get(&id).filter(|it| it.waiting_joins > 0) else {
            return;
        };
        let waiting = connection.channels.iter().filter(|(_, state)| state.flight.awaits_token());
        for channel in Vec::from_iter(waiting.map(|(channel, _)| *channel)) {
            let connection = &self.connections[&id];
            let state = &connection.channels[&channel];
            // Its messages were made under other claims than it can be admitted with.
            let is_void = state.older_bearers.iter().any(|it| it.upto.min(state.last_made()) > 0);
            let verdict = match connection.grant.covers(&state.address) {
                true if is_void => Err(lost_token()),
                true => self.check_join(cx, id),
                false => Err(not_covered(cx, &state.address)),
            };
            let connection = self.connections.get_mut(&id).expect("it was just found");
            if let Err(why) = verdict {
                connection.close(cx, id, &mut self.shared, channel, (0, in_doubt(&why)));
            } else {
                let state = connection.channels.get_mut(&channel).expect("it was just found");
                state.flight = Flight::Unpaid;
                state.older_bearers.clear();
                state.take_bearer(&connection.bearer, false);
                connection.waiting_joins -= 1;
                connection.input.to_pay.push_back(channel);
                connection.spend(cx, id, &mut self.shared);
            }
        }
    }

    fn check_join(&mut self, cx: &mut Context, id: ConnectionId) -> Result<(), Failure> {
        let grant = &self.connections[&id].grant;
        if grant.has_expired(cx.now.wall) {
            return Err(expired(cx));
        }
        let (subject, most) =
            (SubjectId::of(&grant.subject), cx.config.access.of(grant.backend).sessions);
        if self.subjects.dropped_sessions(subject) > 0
            && self.connections[&id].pay_at_once(cx, &mut self.shared.credit, 1)
        {
            self.subjects.inquire_after_dropped(cx, subject);
        }
        let connections = self.subjects.connections(subject).iter().map(|id| &self.connections[id]);
        // Whoever holds an old token must not use up the sessions of a good one.
        let current = connections.filter(|it| !it.grant.has_expired(cx.now.wall));
        let open: usize = current.map(|it| it.channels.len() - it.waiting_joins).sum();
        if open + self.subjects.dropped_sessions(subject) >= most {
            let reason = format!(
                "a subject may have {most} sessions on one node; \
                 those that it dropped without leaving count until they expire"
            );
            return Err(refusal(cx, Refused::Sessions, Code::Limited, reason));
        }
        if !grant.backend && !self.joins.try_take(subject, 1, PLAYER_JOINS, cx.now.instant) {
            let reason = "too many joins; a player may make 20 a second";
            return Err(refusal(cx, Refused::Joins, Code::Limited, reason));
        }
        Ok(())
    }
}

/// Whether a connection may have one more channel. Joins that were made under an earlier token come before its
/// resumes, and may have taken all places.
fn check_room(cx: &mut Context, of: &Connection, is_resume: bool) -> Result<(), Failure> {
    if of.standing == Standing::AwaitsVerdict {
        return Err(expired(cx));
    }
    let most = if of.grant.backend { BACKEND_CHANNELS } else { PLAYER_CHANNELS };
    if of.channels.len() >= if is_resume { 2 * most } else { most } {
        let reason = format!("at most {most} channels may be open");
        return Err(refusal(cx, Refused::Sessions, Code::TooLarge, reason));
    }
    Ok(())
}

/// For a join that can't go on, but of which the actor may admit an earlier copy, or has.
pub(super) fn in_doubt(why: &Failure) -> Failure {
    let reason = format!("{}; an earlier copy of this join may be admitted", why.reason);
    Failure::new(Code::Expired, reason)
}

/// For a channel whose messages are [void](super::recall).
pub(super) fn lost_token() -> Failure {
    let reason = "its messages were made under a token whose claims no longer hold; join again";
    Failure::new(Code::Expired, reason)
}

pub(super) fn not_covered(cx: &mut Context, actor: &Address) -> Failure {
    refusal(cx, Refused::NotCovered, Code::Denied, format!("the token doesn't cover {actor}"))
}

pub(super) fn expired(cx: &mut Context) -> Failure {
    refusal(cx, Refused::ExpiredToken, Code::Denied, "the token has expired; get a new one")
}

/// Counts a refusal, and returns the error to send to the client.
pub(super) fn refusal(
    cx: &mut Context,
    what: Refused,
    code: Code,
    reason: impl Into<String>,
) -> Failure {
    cx.notice(Notice::Refused(what));
    Failure::new(code, reason)
}
