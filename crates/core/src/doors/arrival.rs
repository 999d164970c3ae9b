//! The target's side of a door's move. It has no deadlines: only the source, or the source's death,
//! decides what becomes of a batch.

use std::time::Duration;

use bytes::Bytes;

use super::address::DoorAddress;
use crate::api::door::{DoorAction, DoorEvent, Ownership, Tracer};
use crate::api::tuning::liveness::TICK;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{ConnectionId, NodeId};
use crate::partitions::Partitions;
use crate::peer::Traffic;
use crate::peer::door::{Answer, BatchNumber, DoorMessage, Request};
use crate::time::Instant;

#[derive(Debug)]
struct SilentBatch {
    number: BatchNumber,
    sessions: Vec<Option<Bytes>>,
    /// Known once the driver has restored it.
    connections: Option<Vec<ConnectionId>>,
}

#[derive(Debug)]
pub(super) struct Arrival {
    ownership: Ownership,
    pub(super) source: NodeId,
    batch: Option<SilentBatch>,
    /// How many `Restore`s the driver has yet to answer. Only the last one counts.
    restoring: usize,
    /// The last batch that has come. One that the source took back may come later, by another way.
    newest: BatchNumber,
    /// Whether another node has said that the source is dead.
    is_orphaned: bool,
    /// While its clients' packets come by way of the source: when the next tracer is sent.
    trace_at: Option<Instant>,
}

impl Arrival {
    pub(super) fn new(ownership: Ownership, source: NodeId) -> Self {
        let (newest, trace_at) = (BatchNumber(0), None);
        Self { ownership, source, batch: None, restoring: 0, newest, is_orphaned: false, trace_at }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        if self.trace_at.is_some_and(|at| cx.is_past(at)) {
            self.trace_at = Some(cx.after(TICK));
            self.answer(cx, Answer::Trace(Tracer(cx.now.instant.0)));
        }
        self.trace_at.into_iter().for_each(|at| cx.wake_at(at));
    }

    fn report_lag(&mut self, cx: &mut Context, lag: Option<Duration>) {
        self.trace_at = lag.map(|_| self.trace_at.unwrap_or(cx.now.instant));
        cx.act(Action::Door(self.ownership, DoorAction::Lag(lag)));
    }

    /// Serves the door in place of a source that has died, as it would once the record said so. It
    /// announces the move's own generation, which any later claim outranks.
    pub(super) fn take_over(&mut self, cx: &mut Context, address: &mut DoorAddress) {
        if !std::mem::replace(&mut self.is_orphaned, true) {
            self.report_lag(cx, None);
            if self.batch.take().is_some() {
                address.open(cx, self.ownership);
            }
            address.contest(cx);
            address.take();
        }
    }

    pub(super) fn hear(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        address: &mut DoorAddress,
        released: BatchNumber,
        request: Request,
    ) {
        if self.is_orphaned {
            return;
        }
        if let Some(batch) = self.batch.take_if(|batch| batch.number == released) {
            self.wake(cx, partitions, batch);
        }
        match request {
            Request::Ping => self.report_ready(cx, address),
            Request::Restore(number, ..) if number <= self.newest => {}
            Request::Restore(number, frozen, rest) => {
                self.newest = number;
                let (sockets, sessions) =
                    frozen.into_iter().map(|it| (it.socket, it.session)).unzip();
                self.batch = Some(SilentBatch { number, sessions, connections: None });
                self.restoring += 1;
                cx.act(Action::Door(self.ownership, DoorAction::Expect(rest)));
                cx.act(Action::Door(self.ownership, DoorAction::Restore(sockets)));
            }
            Request::Inject(packets) if packets.is_empty() => {}
            Request::Inject(packets) => {
                cx.act(Action::Door(self.ownership, DoorAction::Inject(packets)))
            }
            Request::Traced(tracer) if self.trace_at.is_some() => {
                self.report_lag(cx, tracer.map(|it| cx.now.instant.since(Instant(it.0))));
            }
            Request::Traced(_) => {}
            Request::TakeAddress { is_contested } => {
                if is_contested && !address.is_wanted() {
                    address.contest(cx);
                }
                if address.is_announced() {
                    self.answer(cx, Answer::Announced);
                }
                address.announce_again(cx);
            }
        }
    }

    fn wake(&mut self, cx: &mut Context, partitions: &mut Partitions, batch: SilentBatch) {
        let connections = batch.connections.expect("a batch is released only once it is restored");
        if self.trace_at.is_none() {
            self.report_lag(cx, Some(Duration::ZERO));
        }
        let sessions = connections.into_iter().zip(batch.sessions);
        partitions.import(cx, sessions.filter_map(|(id, session)| Some((id, session?))));
        cx.act(Action::Door(self.ownership, DoorAction::Wake));
    }

    pub(super) fn is_restoring(&self) -> bool {
        self.restoring > 0
    }

    pub(super) fn handle(&mut self, cx: &mut Context, address: &DoorAddress, event: DoorEvent) {
        let restored = match event {
            DoorEvent::Opened { .. } => return self.report_ready(cx, address),
            DoorEvent::Announced => return self.answer(cx, Answer::Announced),
            DoorEvent::Restored(connections) => Ok(connections),
            DoorEvent::Failed(reason) if self.is_restoring() => Err(reason),
            _ => return,
        };
        self.restoring = self.restoring.saturating_sub(1);
        let Some(batch) = self.batch.as_mut().filter(|_| self.restoring == 0) else { return };
        let answer = match restored {
            Ok(connections) => {
                batch.connections = Some(connections);
                Answer::Restored(batch.number)
            }
            Err(reason) => Answer::NotRestored(batch.number, reason),
        };
        self.answer(cx, answer);
    }

    fn report_ready(&self, cx: &mut Context, address: &DoorAddress) {
        if let Some(room) = address.room() {
            self.answer(cx, Answer::Ready { room });
        }
    }

    fn answer(&self, cx: &mut Context, answer: Answer) {
        cx.send(self.source, Traffic::Door(self.ownership, DoorMessage::ToSource(answer)));
    }
}
