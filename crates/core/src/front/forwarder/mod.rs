//! A forwarder: a machine that runs no actors, steers clients' packets, and may hold the address.

mod address;
mod trial;
mod tunnels;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::net::SocketAddrV4;

use self::trial::{Check, Trial};
use self::tunnels::Tunnels;
use self::writing::Writing;
use super::announcement::Announcement;
use super::ebb::Ebb;
use super::kernel::Kernel;
use super::nodes::Nodes;
use super::relink;
use crate::api::directory::{DirectoryEvent, FRONT};
use crate::api::door::DoorId;
use crate::api::front::{ForwarderStatus, FrontAction, FrontEvent, Layout, Steering};
use crate::api::operator::Notice;
use crate::api::tuning::liveness::TICK;
use crate::api::warning::Warning;
use crate::cluster::front_record::{FrontRecord, Listing};
use crate::doors::Repairs;
use crate::driver::{Action, Event};
use crate::ids::{Generation, NodeId};
use crate::peer::front::{ForwarderReport, FrontMessage, Probe};
use crate::peer::{PeerMessage, Traffic};
use crate::time::Instant;
use crate::version::Versions;

/// What a forwarder was told to do. It only advances to later variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Order {
    Stay,
    Leave,
    Abandon,
}

/// Why a forwarder's run is over.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ending {
    /// It was told to go, and the cluster no longer counts on it.
    Left,
    /// The cluster has given it up. It may start again under a new id.
    Removed,
    /// Its layout is not the cluster's, as this sentence explains.
    Refused(String),
    /// Its build of Decant is too old or too new, as this sentence explains.
    OtherVersion(String),
}

/// One run of a forwarder. It is driven as a [`Node`](crate::Node) is, and uses only the links, the
/// directory and the front.
#[derive(Debug)]
pub struct Forwarder {
    me: Listing,
    layout: Layout,
    /// The newest that the directory or a peer has shown.
    record: FrontRecord,
    nodes: Nodes,
    kernel: Kernel,
    /// Whether something has happened that the steering depends on.
    resteer: bool,
    repairs: Repairs,
    /// Who waits for the result of each door's probe.
    askers: BTreeMap<DoorId, (NodeId, Probe)>,
    announcement: Option<Announcement>,
    trial: Trial,
    tunnels: Tunnels,
    /// The newest [`ForwarderReport::announced`] of another forwarder.
    taken_by_another: Option<(Generation, bool)>,
    ebb: Ebb,
    writing: Writing,
    order: Order,
    ending: Option<Ending>,
    next_tick: Instant,
    actions: VecDeque<Action>,
}

impl Forwarder {
    /// A forwarder that has yet to join. `fresh_seed` is a secret random number, which seeds the hash
    /// if this is the cluster's first forwarder.
    pub fn new(
        id: NodeId,
        name: String,
        address: SocketAddrV4,
        layout: Layout,
        versions: Versions,
        fresh_seed: u32,
    ) -> Self {
        Self {
            me: Listing { id, name, address, is_leaving: false, versions },
            layout,
            record: FrontRecord::new(layout, fresh_seed),
            nodes: Nodes::default(),
            kernel: Kernel::default(),
            resteer: false,
            repairs: Repairs::default(),
            askers: BTreeMap::new(),
            announcement: None,
            trial: Trial::default(),
            tunnels: Tunnels::default(),
            taken_by_another: None,
            ebb: Ebb::Unknown,
            writing: Writing::default(),
            order: Order::Stay,
            ending: None,
            next_tick: Instant(0),
            actions: VecDeque::new(),
        }
    }

    /// Has it leave the cluster, once no client's packets need it.
    pub fn leave(&mut self) {
        self.order = self.order.max(Order::Leave);
    }

    /// Has it leave the cluster even if nobody else has the address.
    pub fn abandon(&mut self) {
        self.order = Order::Abandon;
    }

    /// Why this run is over, if it is.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }

    /// How it is doing.
    pub fn status(&self, now: Instant) -> ForwarderStatus {
        ForwarderStatus {
            is_ready: self.order == Order::Stay && self.ending.is_none() && self.is_fit(now),
            is_holder: self.announcement.as_ref().is_some_and(|it| it.has_succeeded),
            has_directory: self.nodes.view.reachable,
            nodes: self.kernel.applied.senders.len(),
            doors: self.kernel.applied.owners.len(),
        }
    }

    /// Whether it may claim the address.
    fn is_fit(&self, now: Instant) -> bool {
        let steers = self.kernel.applied.seed.is_some() && self.repairs.problem(now).is_none();
        steers && self.nodes.grant_a_lease(now)
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to call [`advance`](Self::advance) if nothing happens before.
    pub fn deadline(&self) -> Instant {
        self.next_tick
    }

    /// Takes in something that happened. What concerns only nodes is ignored.
    pub fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Peer { from, .. } if self.nodes.view.is_dead(from) => {}
            Event::Peer { from, message: PeerMessage(Traffic::Front(message), ..) } => {
                self.hear(from, message)
            }
            Event::Directory(event) => self.handle_directory(event),
            Event::Front(event) => self.handle_front(now, event),
            _ => {}
        }
    }

    /// Does the work that is due.
    pub fn advance(&mut self, now: Instant) {
        if self.ending.is_some() {
            return self.withdraw();
        }
        if self.is_listed() && mem::take(&mut self.resteer) {
            let (senders, owners) = (self.nodes.hosts(), self.nodes.routes.owners());
            let (seed, echo) = (Some(self.record.seed), self.tunnels.echo());
            let steering = Steering { senders, owners, seed, echo, ..Steering::default() };
            self.actions.extend(self.kernel.want(steering));
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.nodes.note_silences(now);
            self.try_tunnels(now);
            self.write_record(now);
            self.tend_address(now);
            self.report(now);
        }
    }

    /// Only the holder gets replies. While the address moves, the trial does the knocking.
    fn try_tunnels(&mut self, now: Instant) {
        let is_settled = self.record.holder == Some(self.me.id) && self.record.source.is_none();
        if !is_settled || !self.nodes.grant_a_lease(now) {
            return self.tunnels = Tunnels::default();
        }
        let unreached = self.record.unreached.iter().filter_map(|it| self.nodes.host(*it));
        let (applied, echo) = (&self.kernel.applied, self.layout.echo());
        let steered = self.nodes.steered_hosts(&self.record);
        let knocks = self.tunnels.tick(now, (applied, echo), &steered, &unreached.collect());
        self.resteer |= applied.echo != self.tunnels.echo();
        knocks.into_iter().for_each(|at| self.act(FrontAction::Knock(at)));
    }

    fn is_listed(&self) -> bool {
        self.record.listing(self.me.id).is_some()
    }

    fn handle_directory(&mut self, event: DirectoryEvent) {
        let view = &mut self.nodes.view;
        let changes = match event {
            DirectoryEvent::Snapshot(_, entries) => view.load(entries),
            DirectoryEvent::Changed(update) => view.apply(update.entries.iter().cloned()),
            DirectoryEvent::Reached(_)
            | DirectoryEvent::Updated(_)
            | DirectoryEvent::Refreshed(_) => return,
            DirectoryEvent::Reachable(reachable) => return view.reachable = reachable,
            DirectoryEvent::Outcome(id, outcome) => return self.take_outcome(id, &outcome),
        };
        for node in changes.joined.iter().filter_map(|node| view.member(*node)) {
            let address = node.identity().peer_address.clone();
            self.actions.push_back(Action::Link { node: node.id(), address });
        }
        self.actions.extend(changes.died.into_iter().map(Action::Unlink));
        if changes.members || !changes.doors.is_empty() {
            self.nodes.follow(&changes.doors);
            self.resteer = true;
        }
        self.nodes.view.value(FRONT).into_iter().for_each(|record| self.learn(&record));
    }

    fn learn(&mut self, record: &FrontRecord) {
        if record.version <= self.record.version {
            return;
        }
        self.actions.extend(relink(self.me.id, &self.record, record));
        if self.is_listed() && record.listing(self.me.id).is_none() {
            self.ending =
                Some(if self.order == Order::Stay { Ending::Removed } else { Ending::Left });
        }
        if record.generation != self.record.generation {
            (self.ebb, self.trial) = (Ebb::Unknown, Trial::default());
        }
        (self.record, self.resteer, self.next_tick) = (record.clone(), true, Instant(0));
    }

    fn hear(&mut self, from: NodeId, message: FrontMessage) {
        match message {
            FrontMessage::FromNode(report) => {
                self.learn(&report.record);
                self.resteer |= self.nodes.hear(self.me.id, from, report);
            }
            FrontMessage::FromForwarder(report) => {
                self.learn(&report.record);
                self.taken_by_another = self.taken_by_another.max(report.announced);
                if self.record.source == Some(from) {
                    self.trial.excused = report.unanswered;
                }
            }
            FrontMessage::Probe(probe) => self.probe(from, probe),
            _ => {}
        }
    }

    /// Every forwarder checks its route. Only the holder gets replies, so only it can also connect.
    /// A move to a node that it doesn't reach must end all the same, for the door to move on.
    fn probe(&mut self, asker: NodeId, probe: Probe) {
        let Probe { ownership, target, .. } = probe;
        self.resteer |= self.nodes.hear_of(target, ownership);
        if !self.nodes.routes.has_moved(ownership, &self.kernel.applied) {
            self.answer_probe(asker, probe, Err("doesn't send its packets there yet".into()));
        } else if self.record.holder == Some(self.me.id) && !self.record.unreached.contains(&target)
        {
            self.askers.insert(ownership.door, (asker, probe));
            self.act(FrontAction::Probe(ownership));
        } else {
            self.answer_probe(asker, probe, Ok(()));
        }
    }

    fn answer_probe(&mut self, asker: NodeId, probe: Probe, result: Result<(), String>) {
        let failure = result.err().map(|why| format!("the forwarder {} {why}", self.me.name));
        self.send(asker, FrontMessage::Probed(probe, failure));
    }

    fn handle_front(&mut self, now: Instant, event: FrontEvent) {
        match event {
            FrontEvent::Steered(steering) => self.kernel.applied = *steering,
            FrontEvent::Repaired(result) => {
                self.repairs.note(now, result).into_iter().for_each(|it| self.warn(it))
            }
            FrontEvent::Announced(generation, result) => self.announced(now, generation, result),
            FrontEvent::Probed(ownership, result) => {
                let asked = self.askers.remove(&ownership.door);
                if let Some((asker, probe)) = asked.filter(|(_, it)| it.ownership == ownership) {
                    let result = result.map_err(|why| format!("can't connect to it there ({why})"));
                    self.answer_probe(asker, probe, result);
                }
            }
            FrontEvent::Knocked { at, was_answered } if self.record.source.is_none() => {
                self.tunnels.knocked(at, at == self.layout.echo(), was_answered)
            }
            // Only the new holder can tell who has answered at the public address.
            FrontEvent::Knocked { at, was_answered } => {
                self.trial.knocked(at, was_answered && at != self.layout.address)
            }
            FrontEvent::Listened { was_quiet } => {
                self.ebb.listened(was_quiet);
                self.trial.arrival.end(was_quiet == Some(false));
            }
        }
    }

    fn report(&mut self, now: Instant) {
        let announcement = self.announcement.as_ref();
        let failure = announcement.and_then(|it| it.failure.clone());
        let failure = failure.map(|why| Warning::FrontNotTaken { why }.to_string());
        let report = ForwarderReport {
            record: self.record.clone(),
            sent_at: now.0,
            unanswered: self.trial.unanswered.iter().copied().collect(),
            announced: announcement
                .filter(|it| it.has_succeeded)
                .map(|it| (it.generation, self.trial.arrival == Check::Passed)),
            problem: self.repairs.problem(now).or(failure).or_else(|| self.problem_as_holder(now)),
            warning: self
                .obstacle()
                .map(|why| format!("it was told to stop, but {why}"))
                .or(self.repairs.warning(now))
                .or((!self.nodes.view.reachable)
                    .then(|| "it doesn't reach the directory, so the address can't move".into())),
        };
        let others = self.record.forwarders.iter().map(|it| it.id).filter(|id| *id != self.me.id);
        for peer in Vec::from_iter(others.chain(self.nodes.ids())) {
            self.send(peer, FrontMessage::FromForwarder(report.clone().into()));
        }
    }

    fn send(&mut self, to: NodeId, message: FrontMessage) {
        let message = PeerMessage(Traffic::Front(message), Default::default(), Default::default());
        self.actions.push_back(Action::Send { to, message });
    }

    fn act(&mut self, action: FrontAction) {
        self.actions.push_back(Action::Front(action));
    }

    fn warn(&mut self, warning: Warning) {
        self.actions.push_back(Action::Notice(Notice::Warning(warning.into())));
    }
}
