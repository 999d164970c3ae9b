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
use crate::api::tuning::mail::BYTES_FOR_AN_ASSISTANT;
use crate::context::{self, Context};
use crate::driver::{Action, Event, Instructions, Reports};
use crate::gateway;
use crate::ids::ConnectionId;
use crate::partition::Partition;
use crate::peer::partition::Instruction;
use crate::time::Now;

/// The node's one partition as its other parts have it: here, or lent.
pub(crate) struct Gateway {
    here: Option<Box<Partition>>,
    /// The machine's clocks, as the node was last handed them.
    pub(crate) now: Now,
    /// The weight of the dispatches in the tray.
    weight: usize,
    reports: VecDeque<Reports>,
    shared: Arc<Shared>,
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
    /// With the time at which it was lent.
    partition: Option<(Box<Partition>, Now)>,
    /// Those that the assistant has taken from the tray.
    dispatches: VecDeque<Instruction>,
}

#[derive(Default)]
struct Trays {
    dispatches: Vec<Instruction>,
    /// What the gateway has done, but for what goes to clients.
    actions: Vec<Action>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("neither the node nor its assistant has panicked")
}

impl Gateway {
    pub(crate) fn new(partition: Partition) -> Self {
        let (now, reports, shared) = (partition.cx.now, VecDeque::new(), Arc::default());
        Self { here: Some(partition.into()), now, weight: 0, reports, shared }
    }

    pub(crate) fn assistant(&self) -> Assistant {
        Assistant { shared: self.shared.clone() }
    }

    /// Returns whether it is lent now. One that has work for the node's next pass stays.
    pub(crate) fn lend(&mut self, cx: &Context) -> bool {
        let Some(partition) = &self.here else { return true };
        if cx.is_past(partition.deadline()) || cx.has_actions() {
            return false;
        }
        lock(&self.shared.loan).partition = self.here.take().map(|it| (it, self.now));
        true
    }

    /// The partition, with all done that was given to it.
    pub(crate) fn recall(&mut self, cx: &mut Context) -> &mut Partition {
        if self.here.is_none() {
            self.end_loan(cx);
        }
        self.here.as_mut().expect("it was just recalled")
    }

    #[cold]
    fn end_loan(&mut self, cx: &mut Context) {
        self.shared.is_wanted.store(true, Relaxed);
        let mut loan = lock(&self.shared.loan);
        self.shared.is_wanted.store(false, Relaxed);
        let (mut partition, _) = loan.partition.take().expect("it is lent");
        let mut waiting = Vec::from(std::mem::take(&mut loan.dispatches));
        drop(loan);
        self.take_actions(cx);
        waiting.append(&mut lock(&self.shared.trays).dispatches);
        partition.handle(self.now, Event::Instructions(Instructions(waiting)));
        self.here = Some(partition);
        self.finish(cx);
    }

    fn take_actions(&mut self, cx: &mut Context) {
        let actions = std::mem::take(&mut lock(&self.shared.trays).actions);
        actions.into_iter().for_each(|action| pass_on(action, cx, &mut self.reports));
    }

    /// Ends a pass of a partition that is here.
    fn finish(&mut self, cx: &mut Context) {
        let Some(partition) = &mut self.here else { return };
        partition.advance(self.now);
        while let Some(action) = partition.poll_action() {
            pass_on(action, cx, &mut self.reports);
        }
        cx.wake_at(partition.deadline());
    }

    /// The partition, unless it is lent.
    pub(crate) fn if_here(&self) -> Option<&Partition> {
        self.here.as_deref()
    }

    pub(crate) fn begin_pass(&mut self, cx: &mut Context) {
        match self.here {
            Some(_) => self.finish(cx),
            None => self.take_actions(cx),
        }
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, event: Event) {
        let now = self.now;
        self.recall(cx).handle(now, event);
    }

    pub(crate) fn obey(&mut self, cx: &mut Context, mut instructions: Instructions) {
        let weight = |it: &Instruction| match it {
            Instruction::Dispatch(dispatch) => Some(dispatch.weight()),
            _ => None,
        };
        if self.here.is_none()
            && let Some(weight) = instructions.0.iter().map(weight).sum::<Option<usize>>()
        {
            let tray = &mut lock(&self.shared.trays).dispatches;
            self.weight = weight + if tray.is_empty() { 0 } else { self.weight };
            if self.weight <= BYTES_FOR_AN_ASSISTANT {
                return tray.append(&mut instructions.0);
            }
        }
        self.handle(cx, Event::Instructions(instructions));
        self.finish(cx);
    }

    pub(crate) fn poll_reports(&mut self) -> Option<Reports> {
        self.reports.pop_front()
    }

    /// Has the gateway do something for a door, so that its actions come before the door's next.
    pub(crate) fn with<T>(
        &mut self,
        cx: &mut Context,
        work: impl FnOnce(&mut gateway::Gateway, &mut context::partition::Context) -> T,
    ) -> T {
        self.handle(cx, Event::Instructions(Instructions::default()));
        let partition = self.recall(cx);
        let result = work(&mut partition.gateway, &mut partition.cx);
        self.finish(cx);
        cx.wake_now();
        result
    }

    pub(crate) fn export(&mut self, cx: &mut Context, id: ConnectionId) -> Option<Bytes> {
        self.with(cx, |gateway, cx| gateway.export(cx, id))
    }

    pub(crate) fn import(&mut self, cx: &mut Context, id: ConnectionId, exported: &[u8]) {
        self.with(cx, |gateway, cx| gateway.import(cx, id, exported));
    }

    pub(crate) fn take_back(&mut self, cx: &mut Context, id: ConnectionId, exported: &[u8]) {
        self.with(cx, |gateway, cx| gateway.take_back(cx, id, exported));
    }

    pub(crate) fn discard(&mut self, cx: &mut Context, exported: &[u8]) {
        self.with(cx, |gateway, cx| gateway.discard(cx, exported));
    }
}

fn pass_on(action: Action, cx: &mut Context, reports: &mut VecDeque<Reports>) {
    match action {
        Action::Report(batch) => reports.push_back(batch),
        other => cx.act(other),
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::Binding;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::ids::{NodeId, SessionId};
    use crate::mail::{Dispatch, News, Receipt};
    use crate::time::{Instant, WallTime};

    /// Leaves a broadcast for the assistant in each of a thousand passes. Returns the most that has waited, and
    /// whether the gateway is still lent.
    fn broadcast(assistant_keeps_up: bool) -> (usize, bool) {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (mut gateway, mut most) = (Gateway::new(Partition::for_test(cx)), 0);
        assert!(gateway.lend(cx));
        for _ in 0..1000 {
            let to = vec![Receipt::of_refusal(SessionId(1), Binding(0), 0); 1000];
            let dispatch = Dispatch { to, news: News::Ack };
            let weight = dispatch.weight();
            gateway.obey(cx, Instructions(vec![Instruction::Dispatch(dispatch)]));
            let tray = &mut lock(&gateway.shared.trays).dispatches;
            most = most.max(tray.len() * weight);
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
