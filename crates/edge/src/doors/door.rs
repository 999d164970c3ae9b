//! One door that is open on this host.

use std::{io, mem, net::SocketAddr, time::Instant};

use bytes::Bytes;
use decant_core::{
    api::door::{DoorEvent, NO_ROOM, Ownership},
    ids::ConnectionId,
};
use mio::Token;

use super::{
    diversion::Diversion,
    handshakes::Handshakes,
    packet,
    steering::Kernel,
    tables::Tables,
    worker::{Job, Worker},
};
use crate::{
    EdgeEvent,
    connection::{Dormant, Flow, Table},
    listener::Listener,
};

pub(super) struct Door {
    /// The ownership that the last action was given with.
    pub(super) ownership: Ownership,
    /// For the listener and the tap alike.
    pub(super) token: Token,
    pub(super) listener: Listener,
    pub(super) diversion: Option<Diversion>,
    /// Whether packets may come straight here, and overtake those that the source passes on.
    pub(super) is_announced: bool,
    /// Whether the next connection is to be reported.
    pub(super) awaits_visit: bool,
    pub(super) restored: Vec<(ConnectionId, Dormant)>,
    /// How many connections follow the next batch, and for how many room is kept.
    pub(super) expected: usize,
    pub(super) promised: usize,
}

impl Door {
    pub(super) fn accept(&mut self, table: &mut Table, now: Instant) {
        let door = self.ownership.door.0;
        // One that the node has no room or no time for has come all the same.
        if self.listener.due.is_some() && mem::take(&mut self.awaits_visit) {
            table.events.push_back(EdgeEvent::Door(self.ownership, DoorEvent::Visited));
        }
        self.listener.accept(table, now, |table, socket, client| {
            let SocketAddr::V4(client) = client else { unreachable!("doors are IPv4") };
            let id =
                table.accept(socket, (*client.ip()).into(), Some(Flow { door, client }), now)?;
            self.diversion.iter_mut().for_each(|diversion| diversion.add(id, client, now));
            Ok(())
        });
    }

    /// Steers the packets that have come, about `until` then at most, and picks a batch if one is wanted.
    pub(super) fn poll(
        &mut self,
        table: &mut Tables,
        kernel: &Kernel,
        buffer: &mut [u8],
        until: Instant,
    ) {
        let Some(diversion) = &mut self.diversion else { return };
        let began = Instant::now();
        diversion.steer_packets(kernel, buffer);
        while diversion.readable && Instant::now() < until {
            diversion.steer_packets(kernel, buffer);
        }
        if !diversion.readable {
            let until = diversion.steering.holds_since().unwrap_or(began);
            table.note_passage(self.ownership.door.0, Some(until));
        }
        let tracer = diversion.tracer.take_if(|_| !diversion.readable);
        let wanted = diversion.pick_wanted.take();
        self.pass_on(table);
        let traced = tracer.map(|it| EdgeEvent::Door(self.ownership, DoorEvent::Traced(it)));
        table.events.extend(traced);
        wanted.into_iter().for_each(|most| self.pick(most, table, kernel));
    }

    /// Has the worker find out whether TCP handshakes are still under way here, if that is due.
    pub(super) fn check_handshakes(&mut self, worker: &Worker) {
        if self.handshakes().is_some_and(|it| it.start_check(Instant::now())) {
            worker.submit(self.ownership, Job::FindHalfOpen);
        }
    }

    pub(super) fn handshakes(&mut self) -> Option<&mut Handshakes> {
        self.diversion.as_mut()?.handshakes.as_mut()
    }

    fn pick(&mut self, most: usize, table: &mut Tables, kernel: &Kernel) {
        let Some(diversion) = &mut self.diversion else { return };
        let (connections, now) = (diversion.pick(most, table, kernel), Instant::now());
        // Connections that wait to be accepted count as still here. To ask for one costs as much as moving it.
        if diversion.left(now) == 0 {
            self.listener.note();
            self.accept(table, Instant::now());
        }
        let left = self.diversion.as_mut().map_or(0, |it| it.recount(table, now));
        let left = left + usize::from(self.listener.due.is_some());
        table
            .events
            .push_back(EdgeEvent::Door(self.ownership, DoorEvent::Picked { connections, left }));
    }

    pub(super) fn freeze(&mut self, most: usize, table: &mut Tables, kernel: &Kernel) {
        let Some(diversion) = &mut self.diversion else { return };
        diversion.cut_batch(most, table, kernel);
        let event = DoorEvent::Frozen(diversion.freeze(table));
        table.events.push_back(EdgeEvent::Door(self.ownership, event));
    }

    pub(super) fn release(&mut self, table: &mut Tables, kernel: &Kernel) {
        self.diversion.iter_mut().for_each(|diversion| diversion.release(table, kernel));
        self.pass_on(table);
    }

    fn pass_on(&mut self, table: &mut Tables) {
        let packets = self.diversion.as_mut().map(|it| mem::take(&mut it.steering.for_target));
        if let Some(packets) = packets.filter(|packets| !packets.is_empty()) {
            table.events.push_back(EdgeEvent::Door(self.ownership, DoorEvent::Packets(packets)));
        }
    }

    pub(super) fn restore(&mut self, images: &[Bytes], table: &mut Tables) {
        let kept = self.promised + self.restored.len();
        self.drop_restored(table);
        // The room that the source was told of may have gone to logins since.
        let restored: io::Result<Vec<_>> = if table.make_room(images.len() + self.expected) {
            images.iter().map(|image| table.restore(image)).collect()
        } else {
            Err(io::Error::other(NO_ROOM))
        };
        self.promised = if restored.is_ok() { self.expected } else { kept };
        table.promised += self.promised;
        let event = match restored {
            Ok(restored) => {
                self.restored = table.reserve(restored);
                DoorEvent::Restored(self.restored.iter().map(|(id, _)| *id).collect())
            }
            Err(error) => DoorEvent::Failed(format!("can't restore a socket: {error}")),
        };
        table.events.push_back(EdgeEvent::Door(self.ownership, event));
    }

    pub(super) fn announce(&mut self, table: &mut Tables, worker: &Worker) {
        self.is_announced = true;
        worker.submit(self.ownership, Job::Announce);
        let clients = table.at_door(self.ownership.door.0).into_iter().map(|(_, client)| client);
        worker.submit(self.ownership, Job::TurnOwnClients(clients.collect()));
    }

    /// A kernel refuses a packet that a much later one has overtaken, for its timestamp. So a copy without
    /// one follows it. The original may end a handshake, which needs that.
    pub(super) fn inject(&self, packets: &[Bytes], kernel: &Kernel) {
        let door = self.ownership.door.0;
        for original in packets {
            kernel.injector.inject(door, original);
            if self.is_announced
                && let Some(copy) = packet::without_timestamp(original)
            {
                kernel.injector.inject(door, &copy);
            }
        }
    }

    /// Frees the room that is kept for the rest too.
    pub(super) fn drop_restored(&mut self, table: &mut Tables) {
        table.promised -= mem::take(&mut self.promised);
        self.restored.drain(..).for_each(|(id, _)| table.free_reserved(id));
    }

    /// Delivers what the tap still has, and has the worker close it.
    pub(super) fn end_diversion(
        &mut self,
        table: &mut Tables,
        kernel: &Kernel,
        buffer: &mut [u8],
        worker: &Worker,
    ) {
        if let Some(mut diversion) = self.diversion.take() {
            diversion.undo(table, kernel);
            diversion.steer_packets(kernel, buffer);
            table.note_passage(self.ownership.door.0, None);
            worker.submit(self.ownership, Job::CloseTap(diversion.tap));
        }
    }
}
