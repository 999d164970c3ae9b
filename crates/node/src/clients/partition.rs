//! One partition's connections, and the order between their commands and the doors'.
//!
//! The protocol counts on one order for all that concerns a moving connection. But the doors are in the first
//! partition, and the connection may be in another, with another thread. Three rules keep that order:
//!
//! 1. A partition's events are posted before its lock is given up. So its frames come before a door's `Picked`.
//! 2. A partition that is lent to the doors first carries out its commands. So `Freeze` finds all that was sent.
//! 3. A command for a moving connection waits for the doors' actions before it, such as `Wake` or `Thaw`.

use std::{
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use decant_core::{
    api::{client::ClientAction, door::DoorAction},
    driver::Event,
    ids::ConnectionId,
};
use decant_data::cache::prefetch_parts;
use decant_edge::{Edge, Partitions};
use mio::{Events, Poll};
use parking_lot::{FairMutex, FairMutexGuard};

use super::{Commands, EdgeCommand, Translator, assistant::Line, pulse::Pulse};
use crate::inbox::{Gathered, Inbox, Input};
use crate::tuning::{
    clients::{BATCH_BYTES, UNTAKEN_BYTES},
    event_loop::EVENTS_PER_LOOK,
};

/// What the threads share. Whoever locks several partitions begins with the lowest.
pub(super) struct Shared {
    pub(super) partitions: Vec<FairMutex<Partition>>,
    pub(super) commands: Commands,
    pub(super) inbox: Inbox,
    pub(super) line: Arc<Line>,
    /// The bytes that the loop has yet to take.
    pub(super) untaken: Arc<AtomicUsize>,
    pub(super) pulse: Pulse,
    pub(super) ack_delay: Duration,
    /// How many of the doors' actions are done.
    pub(super) door_actions: AtomicU64,
}

impl Shared {
    /// Whether the loop is near enough for sockets to be read.
    pub(super) fn has_room(&self) -> bool {
        self.untaken.load(SeqCst) < UNTAKEN_BYTES
    }
}

pub(super) struct Partition {
    pub(super) number: usize,
    pub(super) translator: Translator,
    /// It has the partition's sockets. Those of the first are with its thread.
    pub(super) poll: Option<Poll>,
    /// How many of the doors' actions came before the commands that it is reading.
    after: u64,
    /// The commands that wait by the third rule, in order, each with that count.
    waiting: Vec<(u64, ConnectionId, ClientAction)>,
}

/// What a thread has for the loop.
#[derive(Default)]
pub(super) struct Harvest {
    pub(super) events: Vec<Event>,
    held_back: Vec<ConnectionId>,
    bytes: usize,
    /// Whether a door is leaving, whose packets all pass through this thread.
    pub(super) steers_packets: bool,
}

impl Harvest {
    pub(super) fn post(&mut self, shared: &Shared) {
        let bytes = mem::take(&mut self.bytes);
        if !self.events.is_empty() || !self.held_back.is_empty() {
            // The next pass likely has as many, unless these are a burst.
            let next = Vec::with_capacity(self.events.len().min(EVENTS_PER_LOOK));
            let events = mem::replace(&mut self.events, next);
            let mut gathered = Gathered::new(events, bytes, shared.untaken.clone());
            gathered.held_back = mem::take(&mut self.held_back);
            shared.line.post(gathered);
        }
    }
}

impl Partition {
    pub(super) fn new(number: usize, translator: Translator, poll: Option<Poll>) -> Self {
        Self { number, translator, poll, after: 0, waiting: Vec::new() }
    }

    /// Notes the sockets that are ready, and returns how many they are.
    pub(super) fn look(&mut self, ready: &mut Events) -> io::Result<usize> {
        let Some(poll) = &mut self.poll else { return Ok(0) };
        poll.poll(ready, Some(Duration::ZERO))?;
        ready.iter().for_each(|event| self.translator.edge.prefetch(event));
        Ok(ready.iter().map(|event| self.translator.edge.note(event)).count())
    }

    /// Carries out its commands, and reports what needs no reading.
    pub(super) fn catch_up(&mut self, shared: &Shared, harvest: &mut Harvest) {
        let now = Instant::now();
        self.translator.acks_by = now + shared.ack_delay;
        self.translator.is_loop_stuck = shared.pulse.has_stopped(now);
        self.translator.least_wait =
            shared.pulse.least_wait().max(shared.commands.beat.lock().is_starved.into());
        for (after, connection, action) in mem::take(&mut self.waiting) {
            self.act(shared, after, connection, action);
        }
        let others = &mut Lender { shared, lent: None };
        for bundle in shared.commands.take(self.number) {
            for command in &bundle {
                if let EdgeCommand::Client(connection, _) = command {
                    self.translator.edge.prefetch_connection(*connection);
                    // Its frame was made on another core.
                    prefetch_parts(command, 1);
                }
            }
            bundle.into_iter().for_each(|command| self.carry_out(command, others, harvest));
        }
        self.translator.edge.poll_doors(others);
        while self.translator.edge.has_events() {
            self.translator.poll(others, |event| harvest.events.push(event));
        }
    }

    fn act(&mut self, shared: &Shared, after: u64, connection: ConnectionId, action: ClientAction) {
        if self.translator.edge.is_moving(connection)
            && (after > shared.door_actions.load(SeqCst)
                || self.waiting.iter().any(|(_, other, _)| *other == connection))
        {
            self.waiting.push((after, connection, action));
        } else {
            self.translator.act(connection, action);
        }
    }

    fn carry_out(&mut self, command: EdgeCommand, others: &mut Lender, harvest: &mut Harvest) {
        let (translator, shared) = (&mut self.translator, others.shared);
        match command {
            EdgeCommand::Client(connection, action) => {
                self.act(shared, self.after, connection, action);
            }
            EdgeCommand::ReadOn(connection) => translator.edge.read_on(connection),
            EdgeCommand::After(count) => self.after = count,
            EdgeCommand::Door(ownership, action) => {
                use DoorAction::{Divert, Pick, Release, Thaw, Yield};
                harvest.steers_packets |=
                    matches!(action, Divert | Pick(_) | Thaw | Release | Yield);
                translator.act_on_door(others, ownership, action);
                shared.door_actions.fetch_add(1, SeqCst);
                others.catch_up();
            }
            EdgeCommand::Admitted(admitted) => {
                translator.take_over(*admitted, |event| harvest.events.push(event));
            }
            EdgeCommand::CloseEntrance(within) => translator.close_entrance(within),
            EdgeCommand::OpenEntrance => {
                translator
                    .open_entrance()
                    .unwrap_or_else(|why| shared.inbox.post(Input::Failed(why)));
            }
            EdgeCommand::RefuseClients => translator.refuse_clients(),
            EdgeCommand::HoldLargeMessages(holds) => translator.edge.hold_large_messages(holds),
            EdgeCommand::Certificate(certificate) => translator.edge.set_certificate(certificate),
            EdgeCommand::TokenKeys(keys) => translator.logins.set_trust(keys.0, keys.1),
            EdgeCommand::ProviderKeys(fetched) => translator.logins.take_keys(fetched),
        }
    }

    pub(super) fn read(&mut self, shared: &Shared, harvest: &mut Harvest) {
        let size = |it: &Harvest| it.bytes + size_of_val(&it.events[..]);
        let most = size(harvest) + BATCH_BYTES / shared.partitions.len();
        let others = &mut Lender { shared, lent: None };
        self.translator.prefetch_meters();
        while let Some(bytes) = self.translator.poll(others, |event| harvest.events.push(event)) {
            harvest.bytes += bytes;
            if size(harvest) > most {
                self.translator.edge.read_no_more();
            }
        }
        self.translator.edge.hold_back_full_reads(&mut harvest.held_back);
        // One message may have thousands of frames. A list for those of all partitions would double again and again.
        if size(harvest) > most {
            harvest.post(shared);
        }
    }
}

/// Lends the first partition's translator those of the others.
pub(super) trait Others: Partitions {
    /// Also returns where that partition's events go.
    fn translator(&mut self, partition: usize) -> (&mut Translator, &mut Vec<Event>);
}

/// Has one partition at a time, so that the rest go on.
struct Lender<'a> {
    shared: &'a Shared,
    lent: Option<(FairMutexGuard<'a, Partition>, Harvest)>,
}

impl Lender<'_> {
    fn catch_up(&mut self) {
        self.lent
            .iter_mut()
            .for_each(|(partition, harvest)| partition.catch_up(self.shared, harvest));
    }

    fn give_back(&mut self) {
        let Some((partition, mut harvest)) = self.lent.take() else { return };
        harvest.post(self.shared);
        let number = partition.number;
        drop(partition);
        self.shared.commands.call_attendant(number);
    }
}

impl Others for Lender<'_> {
    fn translator(&mut self, number: usize) -> (&mut Translator, &mut Vec<Event>) {
        if self.lent.as_ref().is_none_or(|(partition, _)| partition.number != number) {
            self.give_back();
            self.lent = Some((self.shared.partitions[number].lock(), Harvest::default()));
            self.catch_up();
        }
        let (partition, harvest) = self.lent.as_mut().expect("it was just locked");
        (&mut partition.translator, &mut harvest.events)
    }
}

impl Partitions for Lender<'_> {
    fn lend(&mut self, number: usize) -> &mut Edge {
        &mut self.translator(number).0.edge
    }
}

impl Drop for Lender<'_> {
    fn drop(&mut self) {
        self.give_back();
    }
}
