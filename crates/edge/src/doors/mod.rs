//! Doors: addresses that can leave this host together with their connections.
//!
//! This is the mechanism. When to do what is decided in `decant_core::doors`.

mod announcer;
mod diversion;
mod door;
mod handshakes;
mod hook;
mod packet;
mod steering;
mod tables;
mod worker;

use std::{collections::BTreeMap, io, mem, ops::Range, time::Instant};

use decant_core::api::door::{DoorAction, DoorEvent, DoorId, Ownership};
use decant_core::ids::ConnectionId;
use mio::{Interest, Token, unix::SourceFd};

pub(crate) use self::{
    announcer::Announcer,
    packet::checksum,
    worker::{REPAIR_EVERY, cannot, probe, spawn},
};
use self::{
    diversion::{Diversion, READ_EVERY},
    door::Door,
    steering::{Accepted, Forwarding, Kernel},
    tables::Tables,
    worker::{Job, Report, Worker},
};
use crate::{
    DoorConfig, DoorsUnavailable, EdgeEvent, Partitions, Whereabouts,
    connection::{Flow, Table},
    kernel::{
        netlink, repair,
        sockets::SocketFinder,
        tap::{Injector, Tap},
    },
    listener::{self, Listener},
};

const MAX_PACKET_BYTES: usize = 1 << 16;

pub(crate) struct Doors {
    open: BTreeMap<DoorId, Door>,
    /// The first is the worker's.
    tokens: Range<usize>,
    announcer: Announcer,
    kernel: Kernel,
    worker: Worker,
    has_reports: bool,
    /// Whether the taps have been read in this pass.
    steered: bool,
    /// When that last ended.
    steered_at: Instant,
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
        let interface = config.interface.clone();
        repair::check_permission().map_err(cannot("repair TCP sockets"))?;
        Tap::open(&interface, [0; 4].into()).map_err(cannot("read packets from the interface"))?;
        netlink::add_rules(&interface).map_err(cannot("add routing rules"))?;
        let injector = Injector::open().map_err(cannot("send raw packets over loopback"))?;
        let finder = SocketFinder::open().map_err(cannot("look up sockets"))?;
        let announcer = Announcer::start(&config).map_err(cannot("answer ARP"))?;
        let worker =
            Worker::start(interface, announcer.clone(), &table.registry, Token(tokens.start));
        Ok(Self {
            open: BTreeMap::new(),
            tokens,
            announcer,
            kernel: Kernel { injector, finder },
            worker: worker.map_err(cannot("start a thread"))?,
            has_reports: false,
            steered: false,
            steered_at: Instant::now(),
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
    pub(crate) fn poll(&mut self, first: &mut Table, others: &mut dyn Partitions) {
        let table = &mut Tables { first, others };
        if mem::take(&mut self.has_reports) {
            for (ownership, report) in self.worker.reports() {
                self.hear(ownership, report, table);
            }
        }
        if mem::replace(&mut self.steered, true) {
            return;
        }
        // The taps get as long as the rest of a pass, or their backlog would grow whenever passes do.
        let until = Instant::now() + self.steered_at.elapsed().min(READ_EVERY);
        for door in self.open.values_mut() {
            door.poll(table, &self.kernel, &mut self.buffer, until);
            door.check_handshakes(&self.worker);
        }
        self.steered_at = Instant::now();
    }

    pub(crate) fn is_leaving(&self, Whereabouts(_, flow): &Whereabouts) -> bool {
        self.open.get(&DoorId(flow.door)).is_some_and(|door| door.diversion.is_some())
    }

    /// The old id stays among the candidates, and passes for a connection that has ended.
    pub(crate) fn follow(
        &mut self,
        Whereabouts(id, Flow { door, client }): Whereabouts,
        to: ConnectionId,
    ) {
        if let Some(diversion) =
            self.open.get_mut(&DoorId(door)).and_then(|it| it.diversion.as_mut())
        {
            diversion.steering.stop_holding(Accepted { id, client }, &self.kernel);
            diversion.add(to, client, Instant::now());
        }
    }

    pub(crate) fn flush(&mut self, table: &mut Table, now: Instant) {
        self.steered = false;
        self.open.values_mut().for_each(|door| door.accept(table, now));
    }

    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines = self.open.values().map(|door| match &door.diversion {
            Some(diversion) if diversion.readable || diversion.pick_wanted.is_some() => Some(now),
            Some(_) => door.listener.due.into_iter().chain([now + READ_EVERY]).min(),
            None => door.listener.due,
        });
        deadlines.flatten().min()
    }

    fn hear(&mut self, ownership: Ownership, report: Report, table: &mut Tables) {
        let door = self.open.get_mut(&ownership.door);
        let event = match (report, door) {
            // A late tap is still needed: the route that goes with it is set, or is about to be.
            (Report::Tapped(tap), Some(door)) => {
                let source = &mut SourceFd(&tap.descriptor());
                let registered = table.registry.register(source, door.token, Interest::READABLE);
                door.end_diversion(table, &self.kernel, &mut self.buffer, &self.worker);
                door.diversion = Some(Diversion::new(ownership.door.0, tap, table));
                let Err(error) = registered else { return };
                DoorEvent::Failed(format!("can't wait for its packets: {error}"))
            }
            (Report::Tapped(tap), None) => {
                return self.worker.submit(ownership, Job::CloseTap(tap));
            }
            (Report::Delivering, Some(door)) => {
                door.end_diversion(table, &self.kernel, &mut self.buffer, &self.worker);
                DoorEvent::Opened { room: table.room() }
            }
            (Report::Diverted, Some(Door { diversion: Some(diversion), .. })) => {
                let players = table.players_at(ownership.door.0);
                DoorEvent::Diverted { connections: diversion.left(Instant::now()), players }
            }
            (Report::HalfOpen(found_some), door) => {
                let handshakes = door.and_then(Door::handshakes);
                return handshakes
                    .into_iter()
                    .for_each(|it| it.checked(found_some, Instant::now()));
            }
            (Report::Probed(result), _) => DoorEvent::Probed(result.map_err(|it| it.to_string())),
            (Report::Repaired(result), _) => DoorEvent::Repaired(result),
            (Report::Announced, _) => DoorEvent::Announced,
            (Report::Failed(error), _) => DoorEvent::Failed(error.to_string()),
            (Report::Delivering | Report::Diverted, _) => return,
        };
        table.events.push_back(EdgeEvent::Door(ownership, event));
    }

    pub(crate) fn act(
        &mut self,
        ownership: Ownership,
        action: DoorAction,
        first: &mut Table,
        others: &mut dyn Partitions,
    ) {
        let (address, table) = (ownership.door.0, &mut Tables { first, others });
        if action == DoorAction::Open
            && let Err(error) = self.listen(ownership, table)
        {
            let failure = DoorEvent::Failed(format!("can't listen on {address}: {error}"));
            return table.events.push_back(EdgeEvent::Door(ownership, failure));
        }
        if action == DoorAction::Knock {
            return self.worker.submit(ownership, Job::Knock);
        }
        let Some(door) = self.open.get_mut(&ownership.door) else { return };
        door.ownership = ownership;
        match action {
            DoorAction::Open => {
                door.drop_restored(table);
                table.note_passage(address, None);
                door.diversion.iter_mut().for_each(|diversion| diversion.undo(table, &self.kernel));
                self.worker.submit(ownership, Job::Deliver);
            }
            DoorAction::Announce => door.announce(table, &self.worker),
            DoorAction::AnswerArp(span) => {
                if let Announcer::Arp(arp) = &self.announcer {
                    arp.hold(*address.ip(), Instant::now() + span);
                }
            }
            DoorAction::Count => {
                let counted = DoorEvent::Counted(table.players_at(address));
                table.events.push_back(EdgeEvent::Door(ownership, counted));
            }
            DoorAction::AwaitVisit => door.awaits_visit = true,
            DoorAction::Knock => unreachable!("that needs no open door"),
            DoorAction::Divert => self.worker.submit(ownership, Job::Divert),
            DoorAction::Pick(most) => {
                door.diversion.iter_mut().for_each(|it| it.pick_wanted = Some(most))
            }
            DoorAction::Freeze(most) => door.freeze(most, table, &self.kernel),
            DoorAction::Thaw => {
                door.diversion.iter_mut().for_each(|it| it.thaw(table, &self.kernel))
            }
            DoorAction::Release => door.release(table, &self.kernel),
            DoorAction::Yield => {
                door.diversion
                    .iter_mut()
                    .for_each(|it| it.steering.forward(Forwarding::Everything));
                self.stop_answering(ownership.door);
            }
            DoorAction::Probe => self.worker.submit(ownership, Job::Probe),
            DoorAction::Trace(tracer) => {
                door.diversion.iter_mut().for_each(|it| it.tracer = Some(tracer))
            }
            DoorAction::Lag(lag) => {
                table.note_passage(address, lag.and_then(|lag| Instant::now().checked_sub(lag)))
            }
            DoorAction::Expect(rest) => door.expected = rest,
            DoorAction::Restore(images) => door.restore(&images, table),
            DoorAction::Wake => table.wake(mem::take(&mut door.restored)),
            DoorAction::Inject(packets) => door.inject(&packets, &self.kernel),
            DoorAction::Close => self.close(ownership.door, table),
        }
    }

    fn listen(&mut self, ownership: Ownership, table: &Table) -> io::Result<()> {
        if self.open.contains_key(&ownership.door) {
            return Ok(());
        }
        let is_free = |token: &Token| self.open.values().all(|door| door.token != *token);
        let token = self.tokens.clone().skip(1).map(Token).find(is_free);
        let token = token.ok_or(io::Error::other("too many doors"))?;
        let socket = listener::door_socket(ownership.door.0)?;
        let listener = Listener::new(socket, ownership.door.0.into(), table, token)?;
        let door = Door {
            ownership,
            token,
            listener,
            diversion: None,
            is_announced: false,
            awaits_visit: false,
            restored: Vec::new(),
            expected: 0,
            promised: 0,
        };
        self.open.insert(ownership.door, door);
        Ok(())
    }

    fn stop_answering(&self, door: DoorId) {
        if let Announcer::Arp(arp) = &self.announcer {
            arp.release(*door.0.ip());
        }
    }

    fn close(&mut self, id: DoorId, table: &mut Tables) {
        let Some(mut door) = self.open.remove(&id) else { return };
        self.stop_answering(id);
        door.drop_restored(table);
        table.note_passage(id.0, None);
        self.worker.submit(door.ownership, Job::Close);
        if let Some(mut diversion) = door.diversion {
            diversion.abandon(table);
            self.worker.submit(door.ownership, Job::CloseTap(diversion.tap));
        }
        table.at_door(id.0).into_iter().for_each(|(connection, _)| table.abandon(connection));
    }
}

impl Drop for Doors {
    fn drop(&mut self) {
        for (id, door) in &self.open {
            self.stop_answering(*id);
            self.worker.submit(door.ownership, Job::Close);
        }
    }
}
