//! One partition: its sockets, and the gateway that speaks for them.
//!
//! The doors are in the first partition, and lock another to move one of its sockets. Two rules give the order that
//! [the protocol](decant_core::api::door) counts on:
//!
//! 1. A partition carries out its commands whenever it is locked, and before each action of a door that has it.
//! 2. A partition's reports are posted before its lock is given up.

use std::{
    io, iter, mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use decant_core::{
    api::{door::DoorAction, tuning::mail::PREFETCHED_EVENTS},
    driver::{Action, Event},
    time::Now,
};
use decant_edge::{Edge, Partitions};
use mio::{Events, Poll};
use parking_lot::{FairMutex, FairMutexGuard};

use super::{Commands, EdgeCommand, Translator, pulse::Pulse, translator::Admitted};
use crate::clock::Clock;
use crate::inbox::{Gathered, Inbox, Input};
use crate::tuning::clients::{BATCH_BYTES, BURST_ROOM_KEPT, UNTAKEN_BYTES};
use crate::tuning::settings::LONGEST_ACK_DELAY;

/// What the threads share. Whoever locks several partitions begins with the lowest.
pub(super) struct Shared {
    pub(super) partitions: Vec<FairMutex<Partition>>,
    pub(super) commands: Commands,
    pub(super) inbox: Inbox,
    pub(super) clock: Clock,
    /// The bytes that the loop has yet to take.
    pub(super) untaken: Arc<AtomicUsize>,
    pub(super) pulse: Pulse,
    pub(super) ack_delay: Duration,
}

impl Shared {
    /// Whether the loop is near enough for sockets to be read.
    pub(super) fn has_room(&self) -> bool {
        self.untaken.load(Relaxed) < UNTAKEN_BYTES
    }
}

pub(super) struct Partition {
    pub(super) number: usize,
    pub(super) translator: Translator,
    protocol: decant_core::Partition,
    /// It has the partition's sockets. Those of the first are with its thread.
    pub(super) poll: Option<Poll>,
    /// When this pass began.
    now: Now,
    /// What waits to be handled together, so that its memory can be fetched together.
    events: Vec<Event>,
    /// When that last held a burst.
    burst_at: Now,
    actions: Vec<Action>,
}

/// What a thread has for the loop.
#[derive(Default)]
pub(super) struct Harvest {
    events: Vec<Event>,
    /// What was read for those events.
    bytes: usize,
    /// Whether a door is leaving, whose packets all pass through this thread.
    pub(super) steers_packets: bool,
}

impl Harvest {
    pub(super) fn post(&mut self, shared: &Shared) {
        let bytes = mem::take(&mut self.bytes);
        if !self.events.is_empty() {
            let gathered =
                Gathered::new(mem::take(&mut self.events), bytes, shared.untaken.clone());
            shared.inbox.post(Input::Clients(gathered));
        }
    }
}

impl Partition {
    pub(super) fn new(
        number: usize,
        (translator, protocol): (Translator, decant_core::Partition),
        poll: Option<Poll>,
        now: Now,
    ) -> Self {
        let (events, actions) = (Vec::new(), Vec::new());
        Self { number, translator, protocol, poll, now, events, burst_at: now, actions }
    }

    /// Notes the sockets that are ready, and returns how many they are.
    pub(super) fn look(&mut self, ready: &mut Events) -> io::Result<usize> {
        let Some(poll) = &mut self.poll else { return Ok(0) };
        poll.poll(ready, Some(Duration::ZERO))?;
        ready.iter().for_each(|event| self.translator.edge.prefetch(event));
        Ok(ready.iter().map(|event| self.translator.edge.note(event)).count())
    }

    /// Carries out its commands, and handles what needs no reading.
    pub(super) fn catch_up(&mut self, shared: &Shared, harvest: &mut Harvest) {
        let now = Instant::now();
        self.now = shared.clock.read();
        let beat = *shared.commands.beat.lock();
        self.translator.acks_by = now + beat.stretch(shared.ack_delay).min(LONGEST_ACK_DELAY);
        self.translator.is_loop_stuck = shared.pulse.has_stopped(now);
        self.translator.least_wait = shared.pulse.least_wait().max(beat.is_starved.into());
        let others = &mut Lender { shared, lent: None };
        self.settle(others, harvest);
        for command in shared.commands.take(self.number) {
            self.carry_out(command, others, harvest);
            self.settle(others, harvest);
        }
        self.translator.edge.poll_doors(others);
        self.take_edges_events(harvest);
    }

    /// Leaves nothing half done for the next command, or for a door.
    fn settle(&mut self, others: &mut Lender, harvest: &mut Harvest) {
        self.take_edges_events(harvest);
        for admitted in mem::take(&mut self.translator.admitted) {
            self.pass_on(admitted, others);
        }
    }

    /// Sends a connection that has logged in to its subject's partition.
    fn pass_on(&mut self, admitted: Admitted, others: &mut Lender) {
        let partition = admitted.partition;
        // A door that is leaving knows its connections by their ids, and must learn the new one before its next pick.
        let Some(leaving) = self.translator.edge.at_leaving_door(&admitted.connection) else {
            return others.post(partition, EdgeCommand::Admitted(admitted.into()));
        };
        let Partition { translator, events, .. } = others.partition(partition);
        if let Some(id) = translator.take_over(admitted, |event| events.push(event)) {
            self.translator.edge.follow(leaving, id);
        }
    }

    fn carry_out(&mut self, command: EdgeCommand, others: &mut Lender, harvest: &mut Harvest) {
        let (Self { translator, events, .. }, shared) = (self, others.shared);
        match command {
            EdgeCommand::Instruct(instructions) => events.push(Event::Instructions(instructions)),
            EdgeCommand::Door(ownership, action) => {
                use DoorAction::{Divert, Pick, Release, Thaw, Yield};
                harvest.steers_packets |=
                    matches!(action, Divert | Pick(_) | Thaw | Release | Yield);
                others.catch_up();
                translator.edge.act_with(others, ownership, action);
            }
            EdgeCommand::Admitted(admitted) => {
                translator.take_over(*admitted, |event| events.push(event));
            }
            EdgeCommand::CloseEntrance(within) => translator.close_entrance(within),
            EdgeCommand::OpenEntrance => {
                translator
                    .open_entrance()
                    .unwrap_or_else(|why| shared.inbox.post(Input::Failed(why)));
            }
            EdgeCommand::RefuseClients => translator.refuse_clients(),
            EdgeCommand::Certificate(certificate) => translator.edge.set_certificate(certificate),
            EdgeCommand::TokenKeys(keys) => translator.logins.set_trust(keys.0, keys.1),
            EdgeCommand::ProviderKeys(fetched) => translator.logins.take_keys(fetched),
        }
    }

    /// Handles the events that wait, and all that the edge has without reading.
    fn take_edges_events(&mut self, harvest: &mut Harvest) {
        while !self.events.is_empty() || self.translator.edge.has_events() {
            while self.translator.edge.has_events() {
                self.translator.poll(|event| self.events.push(event));
            }
            self.handle_events(harvest);
        }
    }

    pub(super) fn read(&mut self, shared: &Shared, harvest: &mut Harvest) {
        let most = harvest.bytes + BATCH_BYTES / shared.partitions.len();
        self.translator.prefetch_meters();
        loop {
            let before = self.events.len();
            let Some(bytes) = self.translator.poll(|event| self.events.push(event)) else { break };
            harvest.bytes += bytes + size_of_val(&self.events[before..]);
            if self.events.len() >= PREFETCHED_EVENTS {
                self.handle_events(harvest);
            }
            if harvest.bytes > most {
                self.translator.edge.read_no_more();
            }
        }
    }

    /// Ends the gateway's pass.
    pub(super) fn report(&mut self, harvest: &mut Harvest) {
        self.take_edges_events(harvest);
        self.advance(harvest);
    }

    fn advance(&mut self, harvest: &mut Harvest) {
        self.protocol.advance(self.now);
        self.act(harvest);
    }

    fn handle_events(&mut self, harvest: &mut Harvest) {
        let mut events = mem::take(&mut self.events);
        if events.len() > 2 * PREFETCHED_EVENTS {
            self.burst_at = self.now;
        }
        let mut rest = events.drain(..);
        while let Some(next) = rest.as_slice().chunks(PREFETCHED_EVENTS).next() {
            self.protocol.prefetch(next);
            for event in rest.by_ref().take(PREFETCHED_EVENTS) {
                if event.is_for_a_partition() {
                    self.protocol.handle(self.now, event);
                } else {
                    // The loop must know first what led to it.
                    self.advance(harvest);
                    harvest.events.push(event);
                }
            }
            self.act(harvest);
        }
        drop(rest);
        // One message may have had thousands of frames. If their room went back at once, small blocks would
        // break it up, and each such message would take fresh pages.
        if self.now.instant.since(self.burst_at.instant) > BURST_ROOM_KEPT {
            events.shrink_to(2 * PREFETCHED_EVENTS);
        }
        self.events = events;
    }

    fn act(&mut self, harvest: &mut Harvest) {
        let Self { protocol, translator, actions, .. } = self;
        loop {
            actions.extend(iter::from_fn(|| protocol.poll_action()).take(PREFETCHED_EVENTS));
            if actions.is_empty() {
                return;
            }
            for action in &*actions {
                if let Action::Client(connection, _) = action {
                    translator.edge.prefetch_connection(*connection);
                }
            }
            for action in actions.drain(..) {
                match action {
                    Action::Client(connection, action) => translator.act(connection, action),
                    Action::HoldLargeMessages(holds) => translator.edge.hold_large_messages(holds),
                    Action::Notice(notice) => translator.metrics.observe(&notice),
                    Action::Report(reports) => harvest.events.push(Event::Reports(reports)),
                    other => unreachable!("{other:?} is the control loop's"),
                }
            }
        }
    }

    /// How long it can wait for its next pass.
    pub(super) fn timeout(&self, now: Instant) -> Duration {
        match self.protocol.has_work() || !self.translator.admitted.is_empty() {
            true => Duration::ZERO,
            false => self.translator.timeout(now),
        }
    }
}

/// Lends the first partition the others. It has one at a time, so that the rest go on.
struct Lender<'a> {
    shared: &'a Shared,
    lent: Option<(FairMutexGuard<'a, Partition>, Harvest)>,
}

impl Lender<'_> {
    fn partition(&mut self, number: usize) -> &mut Partition {
        if self.lent.as_ref().is_none_or(|(partition, _)| partition.number != number) {
            self.give_back();
            self.lent = Some((self.shared.partitions[number].lock(), Harvest::default()));
            self.catch_up();
        }
        &mut self.lent.as_mut().expect("it was just locked").0
    }

    /// A door must find the command carried out, so the partition has to be locked anew.
    fn post(&mut self, number: usize, command: EdgeCommand) {
        if self.lent.as_ref().is_some_and(|(partition, _)| partition.number == number) {
            self.give_back();
        }
        self.shared.commands.post(number, command);
    }

    fn catch_up(&mut self) {
        self.lent
            .iter_mut()
            .for_each(|(partition, harvest)| partition.catch_up(self.shared, harvest));
    }

    fn give_back(&mut self) {
        let Some((mut partition, mut harvest)) = self.lent.take() else { return };
        partition.report(&mut harvest);
        harvest.post(self.shared);
        let number = partition.number;
        drop(partition);
        self.shared.commands.call(number, 0);
    }
}

impl Partitions for Lender<'_> {
    fn lend(&mut self, number: usize) -> &mut Edge {
        &mut self.partition(number).translator.edge
    }
}

impl Drop for Lender<'_> {
    fn drop(&mut self) {
        self.give_back();
    }
}
