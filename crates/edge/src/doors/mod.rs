//! Doors: addresses that can leave this host together with their connections.
//!
//! This is the mechanism. When to do what is decided in `decant_core::doors`.

mod diversion;
mod hook;
mod packet;
mod worker;

use std::{collections::BTreeMap, io, mem, net::SocketAddr, ops::Range, time::Instant};

use bytes::Bytes;
use decant_core::{
    api::door::{DoorAction, DoorEvent, DoorId, Tenure},
    ids::ConnectionId,
};
use mio::{Interest, Token, unix::SourceFd};

use self::{
    diversion::Diversion,
    worker::{Announcer, Job, Report, Worker},
};
use crate::{
    DoorConfig, DoorsUnavailable, EdgeEvent,
    connection::{Dormant, Flow, Table},
    kernel::{
        arp::Arp,
        netlink, repair,
        tap::{Injector, Tap},
    },
    listener::{self, Listener},
};

const MAX_PACKET_BYTES: usize = 1 << 16;

struct Door {
    /// That of the last action.
    tenure: Tenure,
    /// For the listener and the tap alike.
    token: Token,
    listener: Listener,
    diversion: Option<Diversion>,
    restored: Vec<(ConnectionId, Dormant)>,
}

pub(crate) struct Doors {
    open: BTreeMap<DoorId, Door>,
    /// The first is the worker's.
    tokens: Range<usize>,
    announcer: Announcer,
    injector: Injector,
    worker: Worker,
    has_reports: bool,
    /// Whether the taps have been read in this pass.
    steered: bool,
    buffer: Vec<u8>,
}

impl Doors {
    /// Tries everything that a move will need.
    pub(crate) fn start(
        config: DoorConfig,
        table: &Table,
        tokens: Range<usize>,
    ) -> Result<Self, DoorsUnavailable> {
        let cannot = |what| move |error| DoorsUnavailable { what, error };
        let DoorConfig { interface, hook } = config;
        repair::check_permission().map_err(cannot("repair TCP sockets"))?;
        Tap::open(&interface, [0; 4].into()).map_err(cannot("read packets from the interface"))?;
        netlink::add_rules(&interface).map_err(cannot("add routing rules"))?;
        let injector = Injector::open().map_err(cannot("send raw packets over loopback"))?;
        let announcer = match hook {
            Some(command) => Announcer::Hook(command),
            None => Announcer::Arp(Arp::start(&interface).map_err(cannot("answer ARP"))?),
        };
        let worker =
            Worker::start(interface, announcer.clone(), &table.registry, Token(tokens.start));
        Ok(Self {
            open: BTreeMap::new(),
            tokens,
            announcer,
            injector,
            worker: worker.map_err(cannot("start a thread"))?,
            has_reports: false,
            steered: false,
            buffer: vec![0; MAX_PACKET_BYTES],
        })
    }

    pub(crate) fn note(&mut self, token: Token) {
        self.has_reports |= token.0 == self.tokens.start;
        if let Some(door) = self.open.values_mut().find(|door| door.token == token) {
            door.listener.note();
            door.diversion.iter_mut().for_each(|diversion| diversion.readable = true);
        }
    }

    /// Steers the packets that have come, once in a pass, and hears the worker.
    pub(crate) fn poll(&mut self, table: &mut Table) {
        if mem::take(&mut self.has_reports) {
            for (tenure, report) in self.worker.reports() {
                self.hear(tenure, report, table);
            }
        }
        if mem::replace(&mut self.steered, true) {
            return;
        }
        for door in self.open.values_mut() {
            if let Some(diversion) = door.diversion.as_mut().filter(|diversion| diversion.readable)
            {
                diversion.steer_packets(&self.injector, &mut self.buffer);
                door.pass_on(table);
            }
        }
    }

    pub(crate) fn flush(&mut self, table: &mut Table, now: Instant) {
        self.steered = false;
        self.open.values_mut().for_each(|door| door.accept(table, now));
    }

    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines = self.open.values().map(|door| match &door.diversion {
            Some(diversion) if diversion.readable => Some(now),
            _ => door.listener.due,
        });
        deadlines.flatten().min()
    }

    fn hear(&mut self, tenure: Tenure, report: Report, table: &mut Table) {
        let door = self.open.get_mut(&tenure.door);
        let event = match (report, door) {
            // A late tap is still needed: the route that goes with it is set, or is about to be.
            (Report::Tapped(tap), Some(door)) => {
                let source = &mut SourceFd(&tap.descriptor());
                let registered = table.registry.register(source, door.token, Interest::READABLE);
                door.end_diversion(table, &self.injector, &mut self.buffer, &self.worker);
                door.diversion = Some(Diversion::new(tenure.door.0, tap, table));
                let Err(error) = registered else { return };
                DoorEvent::Failed(error.to_string())
            }
            (Report::Tapped(tap), None) => return self.worker.submit(tenure, Job::CloseTap(tap)),
            (Report::Delivering, Some(door)) => {
                door.end_diversion(table, &self.injector, &mut self.buffer, &self.worker);
                DoorEvent::Opened { room: table.room() }
            }
            (Report::Diverted, Some(Door { diversion: Some(diversion), .. })) => {
                DoorEvent::Diverted { connections: diversion.left() }
            }
            (Report::Announced, _) => DoorEvent::Announced,
            (Report::Failed(error), _) => DoorEvent::Failed(error.to_string()),
            (Report::Delivering | Report::Diverted, _) => return,
        };
        table.events.push_back(EdgeEvent::Door(tenure, event));
    }

    pub(crate) fn act(&mut self, tenure: Tenure, action: DoorAction, table: &mut Table) {
        let address = tenure.door.0;
        if action == DoorAction::Open
            && let Err(error) = self.listen(tenure, table)
        {
            let failure = DoorEvent::Failed(format!("can't listen on {address}: {error}"));
            return table.events.push_back(EdgeEvent::Door(tenure, failure));
        }
        let Some(door) = self.open.get_mut(&tenure.door) else { return };
        door.tenure = tenure;
        match action {
            DoorAction::Open => {
                door.drop_restored(table);
                door.diversion
                    .iter_mut()
                    .for_each(|diversion| diversion.undo(table, &self.injector));
                self.worker.submit(tenure, Job::Deliver);
            }
            DoorAction::Announce => self.worker.submit(tenure, Job::Announce),
            DoorAction::Answer(span) => {
                if let Announcer::Arp(arp) = &self.announcer {
                    arp.hold(*address.ip(), Instant::now() + span);
                }
            }
            DoorAction::Divert => self.worker.submit(tenure, Job::Divert),
            DoorAction::Pick | DoorAction::Freeze | DoorAction::Thaw | DoorAction::Release => {
                door.move_batch(&action, table, &self.injector);
            }
            DoorAction::Yield => {
                door.diversion.iter_mut().for_each(Diversion::pass_everything);
                self.stop_answering(tenure.door);
            }
            DoorAction::Restore(images) => door.restore(&images, table),
            DoorAction::Wake => door.restored.drain(..).for_each(|(id, one)| table.wake(id, one)),
            DoorAction::Inject(packets) => {
                packets.iter().for_each(|packet| self.injector.inject(address, packet));
            }
            DoorAction::Close => self.close(tenure.door, table),
        }
    }

    fn listen(&mut self, tenure: Tenure, table: &Table) -> io::Result<()> {
        if self.open.contains_key(&tenure.door) {
            return Ok(());
        }
        let is_free = |token: &Token| self.open.values().all(|door| door.token != *token);
        let token = self.tokens.clone().skip(1).map(Token).find(is_free);
        let token = token.ok_or(io::Error::other("too many doors"))?;
        let socket = listener::door_socket(tenure.door.0)?;
        let listener = Listener::new(socket, tenure.door.0.into(), table, token)?;
        let door = Door { tenure, token, listener, diversion: None, restored: Vec::new() };
        self.open.insert(tenure.door, door);
        Ok(())
    }

    fn stop_answering(&self, door: DoorId) {
        if let Announcer::Arp(arp) = &self.announcer {
            arp.release(*door.0.ip());
        }
    }

    fn close(&mut self, id: DoorId, table: &mut Table) {
        let Some(mut door) = self.open.remove(&id) else { return };
        self.stop_answering(id);
        door.drop_restored(table);
        self.worker.submit(door.tenure, Job::Close);
        if let Some(mut diversion) = door.diversion {
            diversion.abandon(table);
            self.worker.submit(door.tenure, Job::CloseTap(diversion.tap));
        }
        let connections: Vec<_> = table.at_door(id.0).collect();
        connections.into_iter().for_each(|(connection, _)| table.abandon(connection));
    }
}

impl Drop for Doors {
    fn drop(&mut self) {
        for (id, door) in &self.open {
            self.stop_answering(*id);
            self.worker.submit(door.tenure, Job::Close);
        }
    }
}

impl Door {
    fn accept(&mut self, table: &mut Table, now: Instant) {
        let door = self.tenure.door.0;
        self.listener.accept(table, now, |table, socket, client| {
            let SocketAddr::V4(client) = client else { unreachable!("doors are IPv4") };
            let id = table.accept(socket, Some(Flow { door, client }), now)?;
            self.diversion.iter_mut().for_each(|diversion| diversion.add(id, client));
            Ok(())
        });
    }

    fn move_batch(&mut self, action: &DoorAction, table: &mut Table, injector: &Injector) {
        if *action == DoorAction::Pick {
            // Those who wait to be accepted count as left, so find out whether any do.
            self.accept(table, Instant::now());
        }
        let Some(diversion) = &mut self.diversion else { return };
        match action {
            DoorAction::Pick => {
                let connections = diversion.pick(table, injector);
                let left = diversion.left() + usize::from(self.listener.due.is_some());
                let event = DoorEvent::Picked { connections, left };
                table.events.push_back(EdgeEvent::Door(self.tenure, event));
            }
            DoorAction::Freeze => {
                // The protocol must hear of the batch before it hears that one of them has closed.
                let position = table.events.len();
                let event = DoorEvent::Frozen(diversion.freeze(table));
                table.events.insert(position, EdgeEvent::Door(self.tenure, event));
            }
            DoorAction::Thaw => diversion.thaw(table, injector),
            _ => {
                diversion.release(table, injector);
                self.pass_on(table);
            }
        }
    }

    fn pass_on(&mut self, table: &mut Table) {
        let packets = self.diversion.as_mut().map(|diversion| mem::take(&mut diversion.for_target));
        if let Some(packets) = packets.filter(|packets| !packets.is_empty()) {
            table.events.push_back(EdgeEvent::Door(self.tenure, DoorEvent::Packets(packets)));
        }
    }

    fn restore(&mut self, images: &[Bytes], table: &mut Table) {
        self.drop_restored(table);
        let restored: io::Result<Vec<_>> =
            images.iter().map(|image| table.restore(image)).collect();
        let event = match restored {
            Ok(restored) => {
                self.restored = restored.into_iter().map(|one| (table.reserve(), one)).collect();
                DoorEvent::Restored(self.restored.iter().map(|(id, _)| *id).collect())
            }
            Err(error) => DoorEvent::Failed(format!("can't restore a socket: {error}")),
        };
        table.events.push_back(EdgeEvent::Door(self.tenure, event));
    }

    fn drop_restored(&mut self, table: &mut Table) {
        self.restored.drain(..).for_each(|(id, _)| table.free_reserved(id));
    }

    /// Delivers what the tap still has, and has the worker close it.
    fn end_diversion(
        &mut self,
        table: &mut Table,
        injector: &Injector,
        buffer: &mut [u8],
        worker: &Worker,
    ) {
        if let Some(mut diversion) = self.diversion.take() {
            diversion.undo(table, injector);
            diversion.steer_packets(injector, buffer);
            worker.submit(self.tenure, Job::CloseTap(diversion.tap));
        }
    }
}
