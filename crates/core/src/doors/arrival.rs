//! The target's side of a door's move. It has no deadlines: only the source, or the source's death,
//! decides what becomes of a batch.

use bytes::Bytes;

use super::address::DoorAddress;
use super::message::{Answer, BatchNumber, DoorMessage, Order};
use crate::api::Action;
use crate::api::door::{DoorAction, DoorEvent, Tenure};
use crate::context::Context;
use crate::gateway::Gateway;
use crate::ids::{ConnectionId, NodeId};
use crate::peer::Traffic;

#[derive(Debug)]
struct SilentBatch {
    number: BatchNumber,
    sessions: Vec<Option<Bytes>>,
    /// Known once the driver has restored it.
    connections: Option<Vec<ConnectionId>>,
}

#[derive(Debug)]
pub(super) struct Arrival {
    tenure: Tenure,
    pub(super) source: NodeId,
    batch: Option<SilentBatch>,
    /// How many `Restore`s the driver has yet to answer. Only the last one counts.
    restoring: usize,
}

impl Arrival {
    pub(super) fn new(tenure: Tenure, source: NodeId) -> Self {
        Self { tenure, source, batch: None, restoring: 0 }
    }

    pub(super) fn obey(
        &mut self,
        cx: &mut Context,
        gateway: &mut Gateway,
        address: &mut DoorAddress,
        released: BatchNumber,
        order: Order,
    ) {
        if let Some(batch) = self.batch.take_if(|batch| batch.number == released) {
            self.wake(cx, gateway, batch);
        }
        match order {
            Order::Ask => self.report_ready(cx, address),
            Order::Restore(number, parcels) => {
                let (sockets, sessions) =
                    parcels.into_iter().map(|it| (it.socket, it.session)).unzip();
                self.batch = Some(SilentBatch { number, sessions, connections: None });
                self.restoring += 1;
                cx.act(Action::Door(self.tenure, DoorAction::Restore(sockets)));
            }
            Order::Inject(packets) if packets.is_empty() => {}
            Order::Inject(packets) => {
                cx.act(Action::Door(self.tenure, DoorAction::Inject(packets)))
            }
            Order::Flip => {
                if address.is_announced() {
                    self.answer(cx, Answer::Flipped);
                }
                address.insist(cx);
            }
        }
    }

    fn wake(&self, cx: &mut Context, gateway: &mut Gateway, batch: SilentBatch) {
        let connections = batch.connections.expect("a batch is released only once it is restored");
        cx.act(Action::Door(self.tenure, DoorAction::Wake));
        for (id, session) in connections.into_iter().zip(batch.sessions) {
            session.into_iter().for_each(|session| gateway.import(cx, id, &session));
        }
    }

    pub(super) fn is_restoring(&self) -> bool {
        self.restoring > 0
    }

    pub(super) fn handle(&mut self, cx: &mut Context, address: &DoorAddress, event: DoorEvent) {
        let restored = match event {
            DoorEvent::Opened { .. } => return self.report_ready(cx, address),
            DoorEvent::Announced => return self.answer(cx, Answer::Flipped),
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
        cx.send(self.source, Traffic::Door(self.tenure, DoorMessage::ToSource(answer)));
    }
}
