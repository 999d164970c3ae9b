//! A door that is leaving: its packets come through here, and its connections are picked in batches.

use std::{
    collections::VecDeque,
    mem,
    net::SocketAddrV4,
    time::{Duration, Instant},
};

use bytes::Bytes;
use decant_core::{api::door::Tracer, ids::ConnectionId};

use super::{
    handshakes::{Handshakes, TIME_TO_FINISH},
    steering::{Accepted, Forwarding, Kernel, Steering},
    tables::Tables,
};
use crate::{connection::Movability, kernel::tap::Tap};

const BATCH_BYTES: usize = 256 << 10;
const LOOKS_PER_CONNECTION: usize = 5;
/// How many of the connections that can't move yet are looked at again in each pick.
const UNMOVABLE_LOOKS: usize = 256;
const PACKETS_AT_ONCE: usize = 256;
/// A connection is frozen only after this long without a packet. By then the kernel has long
/// handled the last one, and the answer has most likely been written, so the player waits for
/// nothing.
const QUIET: Duration = Duration::from_millis(5);
/// A connection that is never quiet by itself is made so, after this long, by holding its packets.
const PATIENCE: Duration = Duration::from_millis(200);
/// The tap is read at least this often, so that a sleep of its thread doesn't pass for a stall.
pub(super) const READ_EVERY: Duration = Duration::from_millis(20);

struct Candidate {
    connection: Accepted,
    first_looked_at: Option<Instant>,
}

impl Candidate {
    fn waited(&mut self, now: Instant) -> Duration {
        now - *self.first_looked_at.get_or_insert(now)
    }
}

pub(super) struct Diversion {
    door: SocketAddrV4,
    pub(super) tap: Tap,
    pub(super) readable: bool,
    /// A pick waits for the next poll, so that its connections aren't held until they can be
    /// frozen.
    pub(super) pick_wanted: Option<usize>,
    /// It waits until the tap is empty.
    pub(super) tracer: Option<Tracer>,
    pub(super) steering: Steering,
    /// Set by the first release.
    pub(super) handshakes: Option<Handshakes>,
    waiting: VecDeque<Candidate>,
    /// Those that are in a TLS handshake, or about to end. They have a queue of their own, so that
    /// thousands of strangers don't thin out the players' batches.
    unmovable: VecDeque<Candidate>,
    batch: Vec<Candidate>,
    /// The images of the batch, once it is frozen.
    images: Option<Vec<Option<Bytes>>>,
}

impl Diversion {
    pub(super) fn new(door: SocketAddrV4, tap: Tap, table: &mut Tables) -> Self {
        let mut diversion = Self {
            door,
            tap,
            readable: true,
            pick_wanted: None,
            tracer: None,
            steering: Steering::new(door),
            handshakes: None,
            waiting: VecDeque::new(),
            unmovable: VecDeque::new(),
            batch: Vec::new(),
            images: None,
        };
        table.note_passage(door, Some(Instant::now()));
        diversion.list_connections(table);
        diversion
    }

    fn list_connections(&mut self, table: &mut Tables) {
        let now = Instant::now();
        table.at_door(self.door).into_iter().for_each(|(id, client)| self.add(id, client, now));
    }

    /// How many connections are really left, once its own lists are empty. Players are counted wherever they are,
    /// even between two partitions, and those that it lacks are listed.
    pub(super) fn recount(&mut self, table: &mut Tables, now: Instant) -> usize {
        let left = self.left(now);
        if left > 0 || !self.batch.is_empty() {
            return left;
        }
        let players = table.players_at(self.door);
        if players > 0 {
            self.list_connections(table);
        }
        players
    }

    pub(super) fn add(&mut self, id: ConnectionId, client: SocketAddrV4, now: Instant) {
        let connection = Accepted { id, client };
        self.steering.add(connection, now);
        self.waiting.push_back(Candidate { connection, first_looked_at: None });
    }

    /// How many connections have yet to be picked, with some that have closed. All the TCP
    /// handshakes that may be under way count as one.
    pub(super) fn left(&self, now: Instant) -> usize {
        let half_open = self.handshakes.as_ref().is_some_and(|it| it.may_produce_more(now));
        self.waiting.len() + self.unmovable.len() + usize::from(half_open)
    }

    pub(super) fn steer_packets(&mut self, kernel: &Kernel, buffer: &mut [u8]) {
        let now = Instant::now();
        self.readable = true;
        for _ in 0..PACKETS_AT_ONCE {
            let Some(packet) = self.tap.read(buffer) else { return self.readable = false };
            self.steering.steer(packet, kernel, now);
        }
    }

    pub(super) fn pick(
        &mut self,
        most: usize,
        table: &mut Tables,
        kernel: &Kernel,
    ) -> Vec<ConnectionId> {
        assert!(self.batch.is_empty(), "one batch at a time");
        let (now, mut batch_bytes, mut never_quiet) = (Instant::now(), 0, Vec::new());
        self.review_unmovable(table, now);
        for _ in 0..self.waiting.len().min(most * LOOKS_PER_CONNECTION) {
            if self.batch.len() == most || batch_bytes >= BATCH_BYTES {
                break;
            }
            let Some(mut candidate) = self.waiting.pop_front() else { break };
            let (connection, waited) = (candidate.connection, candidate.waited(now));
            let is_quiet = self.steering.last_packet(connection).is_none_or(|at| now - at >= QUIET);
            match table.movability(connection.id, waited > TIME_TO_FINISH) {
                Movability::Ready { bytes } if is_quiet => {
                    batch_bytes += bytes;
                    table.still(connection.id);
                    self.steering.hold(connection);
                    self.batch.push(candidate);
                }
                Movability::Ready { .. } if waited > PATIENCE && never_quiet.len() < most => {
                    never_quiet.push(candidate)
                }
                Movability::Ready { .. } => self.waiting.push_back(candidate),
                Movability::Later => {
                    self.steering.stop_holding(connection, kernel);
                    self.unmovable.push_back(candidate);
                }
                Movability::Ended => self.steering.stop_holding(connection, kernel),
            }
        }
        // The next pick is soon only if this one is empty, so nothing is held for it otherwise.
        for candidate in never_quiet {
            if self.batch.is_empty() {
                self.steering.hold(candidate.connection);
                self.waiting.push_front(candidate);
            } else {
                self.waiting.push_back(candidate);
            }
        }
        self.batch.iter().map(|candidate| candidate.connection.id).collect()
    }

    /// Queues those that can move by now, and ends the handshakes that have had their time.
    fn review_unmovable(&mut self, table: &mut Tables, now: Instant) {
        let is_overdue = self.handshakes.as_ref().is_some_and(|it| it.are_overdue(now));
        if is_overdue {
            self.steering.forward(Forwarding::Unaccepted);
        }
        for _ in 0..self.unmovable.len().min(UNMOVABLE_LOOKS) {
            let Some(mut candidate) = self.unmovable.pop_front() else { break };
            let id = candidate.connection.id;
            match table.movability(id, candidate.waited(now) > TIME_TO_FINISH) {
                Movability::Ready { .. } => self.waiting.push_back(candidate),
                Movability::Later if is_overdue && table.tag(id) == Some(0) => table.abandon(id),
                Movability::Later => self.unmovable.push_back(candidate),
                Movability::Ended => {}
            }
        }
    }

    /// Lets all but the first `most` of the batch go on until the next pick.
    pub(super) fn cut_batch(&mut self, most: usize, table: &mut Tables, kernel: &Kernel) {
        for candidate in self.batch.drain(most.min(self.batch.len())..).rev() {
            table.thaw(candidate.connection.id, None);
            self.steering.stop_holding(candidate.connection, kernel);
            self.waiting.push_front(candidate);
        }
    }

    /// An image for each connection of the batch that has not ended.
    pub(super) fn freeze(&mut self, table: &mut Tables) -> Vec<Option<Bytes>> {
        let images = self.batch.iter().map(|candidate| table.freeze(candidate.connection.id));
        self.images.insert(images.collect()).clone()
    }

    pub(super) fn thaw(&mut self, table: &mut Tables, kernel: &Kernel) {
        self.pick_wanted = None;
        let mut images = self.images.take().unwrap_or_default().into_iter();
        for candidate in self.batch.drain(..) {
            table.thaw(candidate.connection.id, images.next().flatten());
            self.waiting.push_back(candidate);
        }
        // The next pick may be long in coming, so nothing stays held for it.
        self.steering.stop_holding_all(kernel);
    }

    pub(super) fn release(&mut self, table: &mut Tables, kernel: &Kernel) {
        self.steering.forward(Forwarding::NewConnections);
        self.handshakes.get_or_insert_with(|| Handshakes::new(Instant::now()));
        let images = self.images.take().unwrap_or_default();
        for (candidate, image) in mem::take(&mut self.batch).into_iter().zip(images) {
            if image.is_some() {
                table.free_reserved(candidate.connection.id);
                self.steering.moved(candidate.connection);
            } else {
                self.steering.stop_holding(candidate.connection, kernel);
            }
        }
    }

    /// Serves every packet here again, and thaws the batch if there is one.
    pub(super) fn undo(&mut self, table: &mut Tables, kernel: &Kernel) {
        self.thaw(table, kernel);
        (self.steering, self.handshakes) = (Steering::new(self.door), None);
    }

    /// Ends the batch without bringing it back.
    pub(super) fn abandon(&mut self, table: &mut Tables) {
        self.batch.drain(..).for_each(|candidate| table.abandon(candidate.connection.id));
    }
}
