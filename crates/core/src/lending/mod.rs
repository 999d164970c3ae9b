//! Lends the gateway to an [`Assistant`] between a busy node's passes, so that a second thread does its routine work.
//!
//! The node stays the gateway's owner. Whenever one of its parts needs the gateway, it *recalls* it: it waits for
//! the few events that the assistant is at, takes over the mail that was made, and handles the dispatches that
//! still wait. So the gateway sees all in the order that it would without an assistant, and its mail leaves in
//! the order that it was made. Only the time differs.
//!
//! A dispatch earns its link new credit as soon as the node has left it for the assistant. So the node also recalls the
//! gateway once too much waits there, or a slow assistant would have a fast link fill the node.

mod assistant;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

pub use self::assistant::{Assistant, Shift};
use crate::api::game::Game;
use crate::api::tuning::mail::{BYTES_FOR_AN_ASSISTANT, PREFETCHED_EVENTS};
use crate::context::Context;
use crate::driver::Action;
use crate::gateway;
use crate::ids::ConnectionId;
use crate::mail::Dispatch;

/// The gateway as the node's other parts have it: here, or lent.
pub(crate) struct Gateway {
    place: Place,
    shared: Arc<Shared>,
}

enum Place {
    Here(Box<gateway::Gateway>),
    /// With how many connections it had, and the dispatches of this pass. An assistant opens no connection.
    Lent {
        connections: u64,
        dispatches: Vec<Dispatch>,
        /// The weight of those, and of what lay in the tray as the last pass ended.
        weight: usize,
    },
}

#[derive(Default)]
struct Shared {
    /// The assistant has this locked for a whole shift, and ends that once the gateway `is_wanted`.
    loan: Mutex<Loan>,
    is_wanted: AtomicBool,
    /// This is only locked for a moment.
    trays: Mutex<Trays>,
}

#[derive(Default)]
struct Loan {
    gateway: Option<Box<gateway::Gateway>>,
    /// The assistant's, from the first loan on.
    cx: Option<Box<Context>>,
    /// Those that it has taken from the tray.
    dispatches: VecDeque<Dispatch>,
}

#[derive(Default)]
struct Trays {
    dispatches: Vec<Dispatch>,
    /// What the gateway has done, but for what goes to clients. There is a list for each shift.
    actions: Vec<Vec<Action>>,
    had_real_time: bool,
    /// Whether the next dispatch is no routine.
    needs_its_owner: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("neither the node nor its assistant has panicked")
}

impl Default for Gateway {
    fn default() -> Self {
        Self { place: Place::Here(Box::default()), shared: Arc::default() }
    }
}

impl Gateway {
    pub(crate) fn assistant(&self, game: Arc<dyn Game + Send + Sync>) -> Assistant {
        Assistant { shared: self.shared.clone(), game }
    }

    /// Returns whether it is lent now. One that has work for each of the node's passes stays.
    pub(crate) fn lend(&mut self, cx: &mut Context) -> bool {
        let Place::Here(gateway) = &self.place else { return true };
        if gateway.needs_passes() || cx.has_actions() {
            return false;
        }
        let connections = gateway.connection_count();
        let lent = Place::Lent { connections, dispatches: Vec::new(), weight: 0 };
        let mut loan = lock(&self.shared.loan);
        if let Place::Here(gateway) = std::mem::replace(&mut self.place, lent) {
            loan.gateway = Some(gateway);
        }
        let theirs = loan.cx.get_or_insert_with(|| Box::new(cx.for_an_assistant()));
        theirs.follow(cx);
        std::mem::swap(&mut theirs.answers, &mut cx.answers);
        true
    }

    /// The gateway, with all done that was given to it.
    pub(crate) fn recall(&mut self, cx: &mut Context) -> &mut gateway::Gateway {
        if let Place::Lent { dispatches, .. } = &mut self.place {
            let newest = std::mem::take(dispatches);
            self.place = Place::Here(self.end_loan(cx, newest));
        }
        let Place::Here(gateway) = &mut self.place else { unreachable!("it was just recalled") };
        gateway
    }

    #[cold]
    fn end_loan(&self, cx: &mut Context, newest: Vec<Dispatch>) -> Box<gateway::Gateway> {
        let mut loan = self.interrupt();
        let mut gateway = loan.gateway.take().expect("it is lent");
        loan.cx.iter_mut().for_each(|it| std::mem::swap(&mut it.answers, &mut cx.answers));
        let mut waiting = Vec::from(std::mem::take(&mut loan.dispatches));
        drop(loan);
        self.take_actions(cx);
        waiting.append(&mut lock(&self.shared.trays).dispatches);
        waiting.extend(newest);
        let mut waiting = waiting.into_iter();
        while waiting.len() > 0 {
            gateway.prefetch_dispatches(waiting.as_slice().iter().take(PREFETCHED_EVENTS));
            waiting.by_ref().take(PREFETCHED_EVENTS).for_each(|it| gateway.handle_dispatch(cx, it));
        }
        gateway
    }

    fn interrupt(&self) -> MutexGuard<'_, Loan> {
        self.shared.is_wanted.store(true, Relaxed);
        let loan = lock(&self.shared.loan);
        self.shared.is_wanted.store(false, Relaxed);
        loan
    }

    /// Returns whether the assistant can't go on.
    fn take_actions(&self, cx: &mut Context) -> bool {
        let mut trays = lock(&self.shared.trays);
        let dispatches = std::mem::take(&mut trays.dispatches);
        let taken = std::mem::replace(&mut *trays, Trays { dispatches, ..Trays::default() });
        drop(trays);
        if taken.had_real_time {
            cx.note_real_time();
        }
        for action in taken.actions.into_iter().flatten() {
            match action {
                // Only the node knows the detours, and its last cut.
                Action::Send { to, message } => cx.send(to, message.0),
                other => cx.act(other),
            }
        }
        taken.needs_its_owner
    }

    /// The gateway, unless it is lent.
    pub(crate) fn if_here(&self) -> Option<&gateway::Gateway> {
        match &self.place {
            Place::Here(gateway) => Some(gateway),
            Place::Lent { .. } => None,
        }
    }

    pub(crate) fn begin_pass(&mut self, cx: &mut Context) {
        if self.if_here().is_some() || self.take_actions(cx) {
            self.recall(cx).begin_pass(cx);
        }
    }

    pub(crate) fn end_pass(&mut self) {
        if let Place::Lent { dispatches, weight, .. } = &mut self.place {
            let newest = dispatches.iter().map(Dispatch::weight).sum();
            let tray = &mut lock(&self.shared.trays).dispatches;
            if tray.is_empty() {
                *weight = newest;
            }
            tray.append(dispatches);
        }
    }

    pub(crate) fn ask_to_hand_over(&mut self, cx: &mut Context) {
        if let Place::Here(gateway) = &mut self.place {
            gateway.ask_to_hand_over(cx);
        }
    }

    pub(crate) fn handle_dispatch(&mut self, cx: &mut Context, dispatch: Dispatch) {
        match &mut self.place {
            Place::Here(gateway) => gateway.handle_dispatch(cx, dispatch),
            Place::Lent { dispatches, weight, .. } => {
                *weight += dispatch.weight();
                dispatches.push(dispatch);
                if *weight > BYTES_FOR_AN_ASSISTANT {
                    self.recall(cx);
                }
            }
        }
    }

    pub(crate) fn connection_count(&self) -> u64 {
        match &self.place {
            Place::Here(gateway) => gateway.connection_count(),
            Place::Lent { connections, .. } => *connections,
        }
    }

    pub(crate) fn export(&mut self, cx: &mut Context, id: ConnectionId) -> Option<Bytes> {
        self.recall(cx).export(cx, id)
    }

    pub(crate) fn import(&mut self, cx: &mut Context, id: ConnectionId, exported: &[u8]) {
        self.recall(cx).import(cx, id, exported);
    }

    pub(crate) fn take_back(&mut self, cx: &mut Context, id: ConnectionId, exported: &[u8]) {
        self.recall(cx).take_back(cx, id, exported);
    }

    pub(crate) fn discard(&mut self, cx: &mut Context, exported: &[u8]) {
        self.recall(cx).discard(cx, exported);
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::Binding;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::ids::{NodeId, SessionId};
    use crate::mail::{News, Receipt};
    use crate::time::{Instant, Now, WallTime};

    /// Leaves a broadcast for the assistant in each of a thousand passes. Returns the most that has waited, and
    /// whether the gateway is still lent.
    fn broadcast(assistant_keeps_up: bool) -> (usize, bool) {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut gateway, mut most) = (Gateway::default(), 0);
        assert!(gateway.lend(cx));
        for _ in 0..1000 {
            let to = vec![Receipt::of_refusal(SessionId(1), Binding(0), 0); 1000];
            gateway.handle_dispatch(cx, Dispatch { to, news: News::Ack });
            gateway.end_pass();
            let tray = &mut lock(&gateway.shared.trays).dispatches;
            most = most.max(tray.iter().map(Dispatch::weight).sum());
            tray.retain(|_| !assistant_keeps_up);
        }
        (most, gateway.if_here().is_none())
    }

    #[test]
    fn little_waits_for_an_assistant_that_is_slow_and_one_that_keeps_up_keeps_the_gateway() {
        let (most, is_lent) = broadcast(false);
        assert!(most <= BYTES_FOR_AN_ASSISTANT && !is_lent, "{most} bytes have waited");
        assert!(broadcast(true).1);
    }
}
