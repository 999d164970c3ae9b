//! A door that is leaving: all its packets come through here, and each flow goes its own way.

use std::{
    collections::VecDeque,
    mem,
    net::SocketAddrV4,
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_core::ids::ConnectionId;
use rustc_hash::FxHashMap;

use super::packet::Packet;
use crate::{
    connection::{Movability, Table},
    kernel::tap::{Injector, Tap},
};

const BATCH_BYTES: usize = 256 << 10;
const LOOKS_PER_CONNECTION: usize = 5;
const PACKETS_PER_PASS: usize = 256;
/// A flow is frozen only after this long without a packet. By then the kernel has long handled the
/// last one, and the answer to it has most likely been written, so the player waits for nothing.
const QUIET: Duration = Duration::from_millis(5);
/// A flow that is never quiet by itself is made so, after this long, by holding its packets.
const PATIENCE: Duration = Duration::from_millis(200);
/// Bounds on memory under attack. A client's window is far smaller than the first.
const MAX_HELD_BYTES: usize = 1 << 20;
const MAX_FLOWS: usize = 1 << 20;

/// Where the packets of one flow go.
enum Course {
    /// Its packets go to this kernel, and the last one did at this time.
    Here(Instant),
    /// Its packets wait, since this time.
    Held { since: Instant, packets: Vec<Bytes>, bytes: usize },
    /// Its packets go to the target.
    Gone,
}

/// What the target gets, apart from the flows that are gone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Passing {
    Nothing,
    NewConnections,
    Everything,
}

struct Candidate {
    id: ConnectionId,
    client: SocketAddrV4,
    first_passed_over: Option<Instant>,
}

pub(super) struct Diversion {
    door: SocketAddrV4,
    pub(super) tap: Tap,
    pub(super) readable: bool,
    /// A pick waits for the next poll, so that its connections aren't held until they can be
    /// frozen.
    pub(super) pick_wanted: Option<usize>,
    flows: FxHashMap<SocketAddrV4, Course>,
    passing: Passing,
    waiting: VecDeque<Candidate>,
    batch: Vec<Candidate>,
    /// The images of the batch, once it is frozen.
    images: Option<Vec<Option<Bytes>>>,
    pub(super) for_target: Vec<Bytes>,
}

impl Diversion {
    pub(super) fn new(door: SocketAddrV4, tap: Tap, table: &Table) -> Self {
        let mut diversion = Self {
            door,
            tap,
            readable: true,
            pick_wanted: None,
            flows: FxHashMap::default(),
            passing: Passing::Nothing,
            waiting: VecDeque::new(),
            batch: Vec::new(),
            images: None,
            for_target: Vec::new(),
        };
        table.at_door(door).for_each(|(id, client)| diversion.add(id, client));
        diversion
    }

    pub(super) fn add(&mut self, id: ConnectionId, client: SocketAddrV4) {
        self.waiting.push_back(Candidate { id, client, first_passed_over: None });
    }

    /// How many connections have yet to be picked, with some that have closed.
    pub(super) fn left(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn steer_packets(&mut self, injector: &Injector, buffer: &mut [u8]) {
        let now = Instant::now();
        for _ in 0..PACKETS_PER_PASS {
            let Some(bytes) = self.tap.read(buffer) else { return self.readable = false };
            let Some(packet) = Packet::parse(bytes) else { continue };
            if self.flows.len() >= MAX_FLOWS && !self.flows.contains_key(&packet.client) {
                continue;
            }
            let flow = self.flows.entry(packet.client).or_insert(Course::Here(now));
            let from = if packet.opens { Passing::NewConnections } else { Passing::Everything };
            if matches!(flow, Course::Here(_)) && self.passing >= from {
                *flow = Course::Gone;
            }
            match flow {
                Course::Here(last) => {
                    *last = now;
                    injector.inject(self.door, packet.bytes);
                }
                Course::Held { bytes, .. } if *bytes > MAX_HELD_BYTES => {}
                Course::Held { packets, bytes, .. } => {
                    *bytes += packet.bytes.len();
                    packets.push(Bytes::copy_from_slice(packet.bytes));
                }
                Course::Gone => self.for_target.push(Bytes::copy_from_slice(packet.bytes)),
            }
        }
    }

    pub(super) fn pick(
        &mut self,
        most: usize,
        table: &mut Table,
        injector: &Injector,
    ) -> Vec<ConnectionId> {
        assert!(self.batch.is_empty(), "one batch at a time");
        let (now, mut batch_bytes, mut restless) = (Instant::now(), 0, Vec::new());
        for _ in 0..self.waiting.len().min(most * LOOKS_PER_CONNECTION) {
            if self.batch.len() == most || batch_bytes >= BATCH_BYTES {
                break;
            }
            let Some(mut candidate) = self.waiting.pop_front() else { break };
            let waited = now - *candidate.first_passed_over.get_or_insert(now);
            let quiet = match self.flows.get(&candidate.client) {
                Some(Course::Here(since) | Course::Held { since, .. }) => now - *since >= QUIET,
                None => true,
                // The client has opened another connection from the same port.
                Some(Course::Gone) => {
                    table.abandon(candidate.id);
                    continue;
                }
            };
            match table.movability(candidate.id, waited) {
                Movability::Ready { bytes } if quiet => {
                    batch_bytes += bytes;
                    table.still(candidate.id);
                    self.hold(candidate.client, now);
                    self.batch.push(candidate);
                }
                Movability::Ready { .. } if waited > PATIENCE && restless.len() < most => {
                    restless.push(candidate)
                }
                Movability::Ready { .. } => self.waiting.push_back(candidate),
                Movability::Later => {
                    self.let_through(candidate.client, injector);
                    self.waiting.push_back(candidate);
                }
                Movability::Ended => self.let_through(candidate.client, injector),
            }
        }
        // The next pick is soon only if this one is empty, so no flow is held for it otherwise.
        for candidate in restless {
            if self.batch.is_empty() {
                self.hold(candidate.client, now);
                self.waiting.push_front(candidate);
            } else {
                self.waiting.push_back(candidate);
            }
        }
        self.batch.iter().map(|candidate| candidate.id).collect()
    }

    fn hold(&mut self, client: SocketAddrV4, now: Instant) {
        let flow = self.flows.entry(client).or_insert(Course::Here(now));
        if let Course::Here(since) = *flow {
            *flow = Course::Held { since, packets: Vec::new(), bytes: 0 };
        }
    }

    fn let_through(&mut self, client: SocketAddrV4, injector: &Injector) {
        if let Some(flow) = self.flows.get_mut(&client)
            && let Course::Held { packets, .. } = flow
        {
            packets.iter().for_each(|packet| injector.inject(self.door, packet));
            *flow = Course::Here(Instant::now());
        }
    }

    /// An image for each connection of the batch that has not ended.
    pub(super) fn freeze(&mut self, table: &mut Table) -> Vec<Option<Bytes>> {
        let images = self.batch.iter().map(|candidate| table.freeze(candidate.id));
        self.images.insert(images.collect()).clone()
    }

    pub(super) fn thaw(&mut self, table: &mut Table, injector: &Injector) {
        self.pick_wanted = None;
        let mut images = self.images.take().unwrap_or_default().into_iter();
        for candidate in self.batch.drain(..) {
            table.thaw(candidate.id, images.next().flatten());
            self.waiting.push_back(candidate);
        }
        // The next pick may be long in coming, so no flow stays held for it.
        let held = self.flows.iter().filter(|(_, flow)| matches!(flow, Course::Held { .. }));
        for client in held.map(|(client, _)| *client).collect::<Vec<_>>() {
            self.let_through(client, injector);
        }
    }

    pub(super) fn release(&mut self, table: &mut Table, injector: &Injector) {
        self.passing = self.passing.max(Passing::NewConnections);
        let images = self.images.take().unwrap_or_default();
        for (candidate, image) in mem::take(&mut self.batch).into_iter().zip(images) {
            if image.is_none() {
                self.let_through(candidate.client, injector);
                continue;
            }
            table.free_reserved(candidate.id);
            if let Some(Course::Held { packets, .. }) =
                self.flows.insert(candidate.client, Course::Gone)
            {
                self.for_target.extend(packets);
            }
        }
    }

    pub(super) fn pass_everything(&mut self) {
        self.passing = Passing::Everything;
    }

    /// Serves every flow here again, with a batch given back if there is one.
    pub(super) fn undo(&mut self, table: &mut Table, injector: &Injector) {
        self.thaw(table, injector);
        self.passing = Passing::Nothing;
        self.flows.clear();
        self.for_target.clear();
    }

    /// Ends the batch without bringing it back.
    pub(super) fn abandon(&mut self, table: &mut Table) {
        self.batch.drain(..).for_each(|candidate| table.abandon(candidate.id));
    }
}
