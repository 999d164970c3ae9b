//! Replaces the token of an open connection, and reminds clients to send a new one in time.
//!
//! The gateway says when it is time, so that a client needs neither a right clock nor a JWT parser.

use decant_wire::{Code, DoorFrame, Failure};

use super::admission::{expired, refusal};
use super::expiry::Standing;
use super::overflow::Renewal;
use super::watchlist::Watchlist;
use super::{Connection, Gateway, send};
use crate::api::access::Refused;
use crate::api::client::{ClientAction, Grant};
use crate::api::tuning::gateway::{FIRST_REMINDER, REMINDER_PAUSES};
use crate::context::Context;
use crate::driver::Action;
use crate::ids::ConnectionId;
use crate::time::WallTime;

impl Gateway {
    /// Handles a renewal that no frame is ahead of.
    pub(super) fn renew(&mut self, cx: &mut Context, id: ConnectionId, renewal: Renewal) {
        if let Renewal::Checked(checked) = renewal
            && self.replace_grant(cx, id, checked).is_none()
        {
            return;
        }
        let connection = self.connections.get_mut(&id).expect("its caller has found it");
        connection.leave_what_is_not_covered(cx, id, &mut self.shared.watched);
    }

    /// The frames that wait were meant for the old token, so a renewal waits behind them. But what has
    /// begun under an expired token may keep its credit until a renewal, and ends if none comes. Then the
    /// token goes ahead, and only what it takes away waits.
    pub(super) fn renew_behind_overflow(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        checked: Result<Grant, Failure>,
    ) {
        let connection = self.connections.get_mut(&id).expect("its caller has found it");
        if !connection.grant.has_expired(cx.now.wall) || connection.account.overflow.has_renewal() {
            connection.account.overflow.push_renewal(&Renewal::Checked(checked));
            return connection.spend(cx, id, &mut self.shared);
        }
        let Some(old) = self.replace_grant(cx, id, checked) else { return };
        let connection = self.connections.get_mut(&id).expect("it was just found");
        connection.overtaken = Some(Box::new(old));
        connection.account.overflow.push_renewal(&Renewal::Narrowing);
        connection.spend(cx, id, &mut self.shared);
    }

    /// Answers a renewal. Returns the old grant, if the new one is good.
    fn replace_grant(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        checked: Result<Grant, Failure>,
    ) -> Option<Grant> {
        let checked = checked.and_then(|new| self.check_grant(cx, &new).map(|()| new));
        let connection = self.connections.get_mut(&id)?;
        let old = match checked.and_then(|new| check_successor(cx, &connection.grant, new)) {
            Ok(new) => std::mem::replace(&mut connection.grant, new),
            Err(why) => {
                send(cx, id, DoorFrame::RenewFailed { why });
                return None;
            }
        };
        connection.standing = Standing::Admitted;
        cx.act(Action::Client(id, ClientAction::ChangePayer(connection.grant.payer())));
        send(cx, id, DoorFrame::Renewed);
        if connection.update_bearer(cx) {
            connection.announce_bearer(cx, id, &mut self.shared.watched);
        }
        // If the login service hands out the same token again, the client must not be made to ask it
        // in a loop.
        if connection.grant.expires != old.expires {
            self.plan_reminder(cx, id);
        }
        self.judge_waiting_joins(cx, id);
        Some(old)
    }

    /// Sets the first reminder for the connection's present token.
    pub(super) fn plan_reminder(&mut self, cx: &Context, id: ConnectionId) {
        let Some(connection) = self.connections.get(&id) else { return };
        let life = connection.grant.expires.since(cx.now.wall);
        self.remind_at(id, cx.now.wall + (life - FIRST_REMINDER.min(life / 2)));
    }

    pub(super) fn send_reminders(&mut self, cx: &mut Context) {
        let now = cx.now.wall;
        for _ in 0..cx.config.tuning.gateway.reminders_per_tick {
            let Some(&(_, id)) = self.reminders.first().filter(|(due, _)| *due <= now) else {
                return;
            };
            let expires = self.connections[&id].grant.expires;
            send(cx, id, DoorFrame::Expiring { seconds: expires.since(now).as_secs() as u32 });
            self.remind_at(
                id,
                now + now.since(expires).clamp(REMINDER_PAUSES.0, REMINDER_PAUSES.1),
            );
        }
    }

    fn remind_at(&mut self, id: ConnectionId, due: WallTime) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        self.reminders.remove(&(std::mem::replace(&mut connection.remind_at, due), id));
        self.reminders.insert((due, id));
    }
}

impl Connection {
    fn announce_bearer(&mut self, cx: &mut Context, id: ConnectionId, watched: &mut Watchlist) {
        // A new epoch, so that a late attach can't bring the old token's claims back.
        self.epoch.hops += 1;
        for channel in Vec::from_iter(self.channels.keys().copied()) {
            let state = self.channels.get_mut(&channel).expect("it was just listed");
            state.has_new_bearer = true;
            // Nobody pays for these, so a channel has only one on its way.
            if !state.attaching {
                state.attach(cx, self.epoch);
            }
            self.watch(id, channel, watched);
        }
    }

    /// These channels take no more messages. They close once the earlier ones have run, and behind their
    /// answers, so that the client learns exactly which those are.
    fn leave_what_is_not_covered(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        watched: &mut Watchlist,
    ) {
        self.overtaken = None;
        let mut withdrawn = Vec::new();
        for (channel, state) in &mut self.channels {
            state.is_withdrawn |= !self.grant.covers(&state.address);
            withdrawn.extend(state.is_withdrawn.then_some(*channel));
        }
        withdrawn.into_iter().for_each(|channel| self.leave(cx, id, channel, watched));
    }
}

fn check_successor(cx: &mut Context, old: &Grant, new: Grant) -> Result<Grant, Failure> {
    if (&new.subject, new.backend) != (&old.subject, old.backend) {
        let reason = "a new token must have the same `sub` and `backend` as the one before";
        return Err(refusal(cx, Refused::BadToken, Code::Denied, reason));
    }
    if new.has_expired(cx.now.wall) { Err(expired(cx)) } else { Ok(new) }
}
