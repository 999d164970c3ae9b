//! Finds the clients that have a seat on another node. The control loop [decides](crate::partitions) whether they go.
//!
//! A client stays while any of its seats is here. Otherwise its newest channel counts. A connection *rests* if it isn't
//! its session's first, has moved, or was asked to go. So nothing can make a session change nodes in quick succession.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use super::{Connection, Gateway};
use crate::api::tuning::gateway::{MOST_DOUBLINGS_OF_REST, TICKS_TO_REVIEW_SESSIONS};
use crate::context::partition::Context;
use crate::ids::{ActorId, ConnectionId};
use crate::peer::partition::{Goal, Report};

#[derive(Default)]
pub(super) struct Seats {
    /// The connections that had a seat at their last review, and those of them that had one here.
    pub(super) holders: BTreeSet<ConnectionId>,
    pub(super) seated: BTreeSet<ConnectionId>,
    /// Those that have gained or lost one since the last tick.
    pub(super) changed: Vec<ConnectionId>,
    last_reviewed: Option<ConnectionId>,
}

impl Gateway {
    /// Actors move, so each tick also looks at a part of the others.
    pub(super) fn review_seats(&mut self, cx: &mut Context) {
        let Seats { holders, seated, changed, last_reviewed } = &mut self.shared.seats;
        let later = holders.range((last_reviewed.map_or(Unbounded, Excluded), Unbounded));
        changed
            .extend(later.chain(&*holders).take(holders.len().div_ceil(TICKS_TO_REVIEW_SESSIONS)));
        *last_reviewed = changed.last().copied();
        let mut leavers = Vec::new();
        for id in std::mem::take(changed) {
            seated.remove(&id);
            let seat = self.connections.get_mut(&id).and_then(|it| Some((it.seat(cx)?, it)));
            let Some((actor, connection)) = seat else {
                holders.remove(&id);
                continue;
            };
            holders.insert(id);
            if is_here(cx, actor) {
                seated.insert(id);
            } else if cx.is_past(connection.rests_until) && connection.may_be_asked(cx) {
                connection.rest(cx);
                leavers.push((id, Goal::Seat(actor)));
            }
        }
        if !leavers.is_empty() {
            cx.report(Report::Leavers { leavers, are_all: false });
        }
    }
}

impl Connection {
    /// The actor on whose node this client should be.
    pub(super) fn seat(&self, cx: &Context) -> Option<ActorId> {
        let seated = self.channels.values().filter(|it| it.has_seat && !it.leaving);
        seated.map(|it| it.actor).max_by_key(|actor| is_here(cx, *actor))
    }

    /// A client that stays though it is asked may be unable to reach its seat, so it rests ever longer.
    pub(super) fn rest(&mut self, cx: &Context) {
        let times = 1 << self.ever_asked.min(MOST_DOUBLINGS_OF_REST);
        self.rests_until = cx.after(cx.config.tuning.gateway.seat_rest * times);
    }
}

fn is_here(cx: &Context, actor: ActorId) -> bool {
    cx.routes.get(actor).is_some_and(|route| route.owner == cx.me.id)
}
