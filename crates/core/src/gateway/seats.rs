//! Finds the clients that have a seat on another node. The control loop [decides](crate::partitions) whether they go.
//!
//! A client stays while any of its seats is here. Otherwise its newest channel counts. A session that has just come
//! from another node or been asked to go *rests*, so nothing can make it change nodes in quick succession.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::{Connection, Gateway};
use crate::context::partition::Context;
use crate::ids::{ActorId, ConnectionId};
use crate::peer::partition::{Goal, Report};
use crate::time::Instant;

/// The connections that have a seat anywhere.
#[derive(Default)]
pub(super) struct Seats {
    holders: FxHashMap<ConnectionId, Holder>,
    reviews: BTreeSet<(Instant, ConnectionId)>,
    /// How many of them had one here at their last review.
    seated: u64,
}

#[derive(Default)]
struct Holder {
    review_at: Instant,
    rests_until: Instant,
    is_seated: bool,
}

impl Seats {
    /// How many connections are at their seats, and how many have one elsewhere.
    pub(super) fn count(&self) -> (u64, u64) {
        (self.seated, self.holders.len() as u64 - self.seated)
    }

    /// Has the next tick look at a connection that has gained or lost a seat.
    pub(super) fn review(&mut self, cx: &Context, id: ConnectionId, rests: bool) {
        let mut holder = self.remove(id).unwrap_or_default();
        if rests {
            holder.rests_until = cx.after(cx.config.tuning.gateway.seat_rest);
        }
        self.insert(id, Holder { review_at: cx.now.instant, ..holder });
    }

    pub(super) fn forget(&mut self, id: ConnectionId) {
        self.remove(id);
    }

    fn insert(&mut self, id: ConnectionId, holder: Holder) {
        self.reviews.insert((holder.review_at, id));
        self.seated += u64::from(holder.is_seated);
        self.holders.insert(id, holder);
    }

    fn remove(&mut self, id: ConnectionId) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.reviews.remove(&(holder.review_at, id));
        self.seated -= u64::from(holder.is_seated);
        Some(holder)
    }
}

impl Gateway {
    /// Actors move, so each connection is looked at again after a rest.
    pub(super) fn review_seats(&mut self, cx: &mut Context) {
        let (seats, mut leavers) = (&mut self.shared.seats, Vec::new());
        let due = seats.reviews.iter().take_while(|(at, _)| cx.is_past(*at));
        for id in
            Vec::from_iter(due.take(cx.config.tuning.gateway.reminders_per_tick).map(|it| it.1))
        {
            let (holder, connection) = (seats.remove(id), self.connections.get(&id));
            let Some((mut holder, connection)) = holder.zip(connection) else { continue };
            let Some(actor) = connection.seat(cx) else { continue };
            let (rested, is_resting) =
                (cx.after(cx.config.tuning.gateway.seat_rest), !cx.is_past(holder.rests_until));
            holder.is_seated = is_here(cx, actor);
            holder.review_at = if is_resting { holder.rests_until } else { rested };
            if !holder.is_seated
                && !is_resting
                && connection.asked == 0
                && connection.may_be_asked(cx)
            {
                holder.rests_until = rested;
                leavers.push((id, Goal::Seat(actor)));
            }
            seats.insert(id, holder);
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
}

fn is_here(cx: &Context, actor: ActorId) -> bool {
    cx.routes.get(actor).is_some_and(|route| route.owner == cx.me.id)
}
