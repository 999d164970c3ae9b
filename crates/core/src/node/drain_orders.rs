//! An operator's orders to drain.
//!
//! A node's view lags behind the directory, so it may lack a node that the operator has just seen
//! become ready. An order is therefore refused only by a view that is newer than the order.

use super::Node;
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::api::tuning::drains::RELOAD_GAP;
use crate::driver::Action;
use crate::load::Deadline;
use crate::placement::Drain;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct DrainOrders {
    unanswered: Vec<Order>,
    next_reload: Instant,
}

struct Order {
    ticket: Ticket,
    deadline: Deadline,
    /// How many snapshots the view had had when a fresh one was asked for.
    snapshots: Option<u64>,
}

impl Node {
    pub(super) fn order_drain(&mut self, ticket: Ticket, deadline: Deadline) {
        self.drain_orders.unanswered.push(Order { ticket, deadline, snapshots: None });
        self.answer_drain_orders();
    }

    pub(super) fn answer_drain_orders(&mut self) {
        for order in std::mem::take(&mut self.drain_orders.unanswered) {
            let cx = &mut self.cx;
            let is_view_newer = order.snapshots.is_some_and(|then| cx.view.snapshots > then);
            let refusal = Drain::refusal(cx, self.host.awake_count());
            let reply = match refusal.filter(|_| !cx.is_cordoned()) {
                None => Ok(Reply::Done),
                Some(Refusal::DirectoryUnreachable) => {
                    cx.counters.moves_refused += 1;
                    Err(Refusal::DirectoryUnreachable)
                }
                Some(refusal) if is_view_newer => Err(refusal),
                Some(_) => {
                    self.drain_orders.unanswered.push(order);
                    continue;
                }
            };
            if reply.is_ok() {
                self.drain_by(order.deadline);
            }
            self.cx.act(Action::Reply(order.ticket, reply));
        }
        self.reload_for_drain_orders();
    }

    /// Answers the orders that wait for a newer view, which would else begin a drain after its cancel.
    pub(super) fn cancel_drain_orders(&mut self) {
        for Order { ticket, .. } in std::mem::take(&mut self.drain_orders.unanswered) {
            let refusal = Drain::refusal(&self.cx, self.host.awake_count());
            self.cx.act(Action::Reply(ticket, refusal.map_or(Ok(Reply::Done), Err)));
        }
    }

    fn reload_for_drain_orders(&mut self) {
        let Self { cx, drain_orders: DrainOrders { unanswered, next_reload }, .. } = self;
        if unanswered.iter().any(|order| order.snapshots.is_none()) && cx.is_past(*next_reload) {
            *next_reload = cx.after(RELOAD_GAP);
            unanswered.iter_mut().for_each(|it| _ = it.snapshots.get_or_insert(cx.view.snapshots));
            cx.act(Action::ReloadDirectory);
        }
    }
}
