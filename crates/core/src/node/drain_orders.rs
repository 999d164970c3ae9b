//! An operator's orders to drain.
//!
//! A node's view lags behind the directory, so it may lack a node that the operator has just seen
//! become ready. An order is therefore refused only by a view that is newer than the order.

use super::Node;
use crate::api::directory::Refresh;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::driver::Action;
use crate::host::Summary;
use crate::load::{Deadline, Lasting};
use crate::placement::Drain;

#[derive(Default)]
pub(super) struct DrainOrders {
    unanswered: Vec<Order>,
}

struct Order {
    ticket: Ticket,
    deadline: Deadline,
    refresh: Option<Refresh>,
}

impl Node {
    pub(super) fn order_drain(&mut self, ticket: Ticket, deadline: Deadline) {
        self.drain_orders.unanswered.push(Order { ticket, deadline, refresh: None });
        self.answer_drain_orders();
    }

    /// The actors for which the others must have room, if this node is to leave. The sleepers of one that will stop, or
    /// can't wake them, go whether they fit or not: their tags give way, and a target that is full of rows says so.
    pub(super) fn needing_room(&self) -> Summary {
        let all = self.hosts.summary();
        let must_go = self.stop.is_some() || self.checkup.lacks_the_store();
        if must_go { Summary { lasting: Lasting::default(), ..all } } else { all }
    }

    pub(super) fn answer_drain_orders(&mut self) {
        for mut order in std::mem::take(&mut self.drain_orders.unanswered) {
            if self.stays_for_recoveries() {
                let why = "all nodes stop, and must recover a dead one first".into();
                self.cx.act(Action::Reply(order.ticket, Err(Refusal::NoRoom(why))));
                continue;
            }
            let refusal = Drain::refusal(&self.cx, self.needing_room());
            let cx = &mut self.cx;
            let is_view_newer = order.refresh.is_some_and(|it| cx.view.is_refreshed(it));
            let reply = match refusal.filter(|_| !cx.is_cordoned()) {
                None => Ok(Reply::Done),
                Some(Refusal::DirectoryUnreachable) => {
                    cx.counters.moves_refused += 1;
                    Err(Refusal::DirectoryUnreachable)
                }
                Some(refusal) if is_view_newer => Err(refusal),
                Some(_) => {
                    order.refresh.get_or_insert_with(|| cx.refresh_view());
                    self.drain_orders.unanswered.push(order);
                    continue;
                }
            };
            if reply.is_ok() {
                self.drain_by(order.deadline);
            }
            self.cx.act(Action::Reply(order.ticket, reply));
        }
    }

    /// Answers the orders that wait for a newer view, which would else begin a drain after its cancel.
    pub(super) fn cancel_drain_orders(&mut self) {
        for Order { ticket, .. } in std::mem::take(&mut self.drain_orders.unanswered) {
            let refusal = Drain::refusal(&self.cx, self.needing_room());
            self.cx.act(Action::Reply(ticket, refusal.map_or(Ok(Reply::Done), Err)));
        }
    }
}
