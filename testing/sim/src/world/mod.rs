//! The world around the nodes. It keeps the driver's contract in `decant_core::api`, and no more.

mod absences;
mod connections;
mod directory;
mod disk;
mod doors;
pub(crate) mod front;
mod hosts;
mod link_credit;
mod machine;
mod network;
mod objects;
mod partitions;
mod slowness;
mod watch;
mod workers;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use decant_core::api::directory::{Txn, TxnId};
use decant_core::api::door::Ownership;
use decant_core::api::objects::{ObjectRequest, RequestId};
use decant_core::api::operator::Command;
use decant_core::driver::{Event, Job};
use decant_core::ids::{ConnectionId, EffectId, NodeId};
use fastrand::Rng;
use rustc_hash::FxHashMap;

pub(crate) use self::connections::{BALANCER, FlowId};
use self::connections::{Flow, Socket};
pub(crate) use self::disk::Disk;
pub(crate) use self::machine::Machine;
pub(crate) use self::machine::{Death, Process, name};
#[cfg(test)]
pub(crate) use self::objects::is_index;
pub(crate) use self::objects::is_pack;
pub(crate) use self::slowness::Slowness;
use crate::agenda::{Agenda, Micros, SECOND};
use crate::backups::Backups;
use crate::check::{History, Verdict, Violation};
use crate::operator::Operator;
use crate::players::Players;
use crate::{Fault, Plan, Totals};

/// The number of a machine.
pub(crate) type Host = usize;

/// How much of a run to print.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    /// Nothing.
    Off,
    /// Faults, orders, notices and the directory's changes.
    Story,
    /// Also every turn, and what clients see.
    Turns,
    /// Also every event and action of every node.
    All,
}

/// What can be on the agenda.
pub(crate) enum Happening {
    Start(Host),
    Wake(Host),
    /// A pass of the partition with this number, or after the last of the doors.
    Thread(NodeId, usize),
    /// A pass of the lent host with this number.
    HostThread(NodeId, usize),
    Post(NodeId, Event),
    Sync(NodeId),
    Work(NodeId, Job),
    /// A request reaches the object store, and someone may still wait for its reply.
    Request(Option<(NodeId, RequestId)>, ObjectRequest),
    /// An effect is about to end, unless its node has stopped.
    EffectEnds(NodeId, EffectId, Event),
    Dial(NodeId, NodeId),
    Arrive(NodeId, NodeId),
    /// A transaction reaches the directory, and someone may still wait for its outcome.
    Land(Option<(NodeId, TxnId)>, Txn),
    Watch(NodeId),
    Announced(NodeId, Ownership),
    /// A pass of every forwarder.
    Forward,
    Upstream(FlowId),
    Downstream(FlowId),
    Heartbeat(ConnectionId, Micros),
    Play(usize),
    PlayerTimeout(usize),
    PlayerReturns(usize),
    Fault,
    Unpark(Host),
    PollDrain(Host),
    PollStop(NodeId),
    PollBackup,
    FinishUpgrade,
    Query,
    /// Looks whether this channel has written its long tail.
    PollTail {
        log: usize,
        until: Micros,
    },
}

pub(crate) struct World {
    pub(crate) plan: Plan,
    pub(crate) rng: Rng,
    pub(crate) agenda: Agenda<Happening>,
    pub(crate) machines: Vec<Machine>,
    pub(crate) network: network::Network,
    pub(crate) directory: directory::Directory,
    pub(crate) objects: objects::Objects,
    pub(crate) players: Players,
    pub(crate) operator: Operator,
    pub(crate) queries: crate::queries::Queries,
    pub(crate) backups: Backups,
    pub(crate) storming: bool,
    /// The lasting faults that have struck.
    pub(crate) lasting: Vec<Fault>,
    /// Whether a drain's deadline has closed clients, which excuses the absence of those that were cut.
    pub(crate) has_closed_clients: bool,
    /// When the last slow job or request to the store ends, which may be after the storm.
    pub(crate) lingers_until: Micros,
    pub(crate) effects_restart_by: Micros,
    /// The machine on which a move or a recovery last took a step.
    pub(crate) last_mover: Host,
    /// An actor each of whose calls takes this long, whatever the plan says.
    pub(crate) slow_actor: Option<(decant_wire::Address, Micros)>,
    /// Whether only that actor's saves take so long.
    pub(crate) only_saves_are_slow: bool,
    pub(crate) totals: Totals,
    pub(crate) trace: Trace,
    flows: Vec<Flow>,
    /// The nodes that refuse connections to their own addresses.
    refusing: BTreeSet<NodeId>,
    sockets: Vec<Socket>,
    doors: doors::Doors,
    pub(crate) front: front::Front,
    /// The machine of every node that ever ran.
    hosts: FxHashMap<NodeId, Host>,
    history: Arc<Mutex<History>>,
}

impl World {
    pub(crate) fn new(mut plan: Plan, trace: Trace) -> Self {
        if let Some(count) = std::env::var("STORY_HOSTS").ok().filter(|_| cfg!(test)) {
            plan.config.tuning.hosts.count = count.parse().expect("STORY_HOSTS is a number");
            plan.lends_hosts = std::env::var("STORY_LENT").is_ok();
        }
        let history = Arc::new(Mutex::new(History::default()));
        Self {
            rng: Rng::with_seed(plan.seed),
            plan,
            agenda: Agenda::new(),
            machines: Vec::new(),
            network: Default::default(),
            directory: Default::default(),
            objects: Default::default(),
            players: Players::new(),
            operator: Operator::default(),
            queries: Default::default(),
            backups: Backups::default(),
            storming: false,
            lasting: Vec::new(),
            has_closed_clients: false,
            lingers_until: 0,
            effects_restart_by: 0,
            last_mover: 0,
            slow_actor: None,
            only_saves_are_slow: false,
            totals: Totals::default(),
            trace,
            flows: Vec::new(),
            refusing: BTreeSet::new(),
            sockets: Vec::new(),
            doors: Default::default(),
            front: Default::default(),
            hosts: FxHashMap::default(),
            history,
        }
    }

    pub(crate) fn now(&self) -> Micros {
        self.agenda.now()
    }

    pub(crate) fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("the history never panics")
    }

    /// The machine of a node that is still running.
    pub(crate) fn host_of(&self, node: NodeId) -> Option<Host> {
        self.hosts.get(&node).copied().filter(|&host| self.node_on(host) == Some(node))
    }

    pub(crate) fn node_on(&self, host: Host) -> Option<NodeId> {
        self.machines[host].process.as_ref().map(|process| process.id)
    }

    pub(crate) fn running(&self) -> Vec<Host> {
        (0..self.machines.len()).filter(|&host| self.node_on(host).is_some()).collect()
    }

    pub(crate) fn note(&self, line: impl FnOnce() -> String) {
        if self.trace >= Trace::Story {
            println!("{:11.6} {}", self.now() as f64 / 1e6, line());
        }
    }

    fn detail(&self, line: impl FnOnce() -> String) {
        if self.trace >= Trace::All {
            self.note(line);
        }
    }

    /// Puts something on the agenda that a fault may have delayed beyond the storm.
    fn linger(&mut self, delay: Micros, happening: Happening) {
        if delay > SECOND / 10 {
            self.lingers_until = self.lingers_until.max(self.now() + delay);
        }
        self.agenda.after(delay, happening);
    }

    pub(crate) fn run_for(&mut self, span: Micros) -> Verdict {
        let limit = self.now() + span;
        while self.step_until(limit)? {}
        Ok(())
    }

    /// Lets one thing happen. Returns false if the time reaches `limit` first.
    pub(crate) fn step_until(&mut self, limit: Micros) -> Result<bool, Violation> {
        let Some(happening) = self.agenda.next_until(limit) else { return Ok(false) };
        self.totals.steps += 1;
        self.happen(happening).map(|()| true)
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        match happening {
            Happening::Start(host) => self.start(host),
            Happening::Wake(host) => self.wake(host)?,
            Happening::Thread(node, number) => self.run_thread(node, number)?,
            Happening::HostThread(node, number) => self.run_host(node, number)?,
            Happening::Post(node, event) => {
                if let Some(host) = self.host_of(node) {
                    self.post(host, event);
                }
            }
            Happening::Sync(node) => self.sync(node)?,
            Happening::Work(node, job) => self.work(node, job)?,
            Happening::Request(asker, request) => self.serve_request(asker, request)?,
            Happening::EffectEnds(node, effect, done) => {
                if let Some(host) = self.host_of(node)
                    && self.machines[host].effects.contains_key(&effect)
                {
                    self.history().effects.insert(effect);
                    self.post(host, done);
                }
            }
            Happening::Dial(from, to) => self.dial(from, to),
            Happening::Arrive(from, to) => self.arrive(from, to)?,
            Happening::Land(asker, txn) => self.land(asker, txn)?,
            Happening::Watch(node) => self.watch(node),
            Happening::Announced(node, ownership) => self.announced(node, ownership),
            Happening::Forward => self.forward()?,
            Happening::Upstream(flow) => self.upstream(flow)?,
            Happening::Downstream(flow) => self.downstream(flow)?,
            Happening::Heartbeat(socket, silence) => self.beat(socket, silence),
            Happening::Play(player) => self.play(player)?,
            Happening::PlayerTimeout(player) => self.player_timeout(player)?,
            Happening::PlayerReturns(player) => self.player_returns(player)?,
            Happening::Fault => self.next_fault()?,
            Happening::Unpark(host) => self.order(host, Command::Unpark),
            Happening::PollDrain(host) => self.poll_drain(host)?,
            Happening::PollBackup => self.poll_backup(),
            Happening::PollTail { log, until } => self.poll_tail(log, until)?,
            Happening::Query => self.make_a_query(),
            Happening::FinishUpgrade => self.finish_the_upgrade(),
            Happening::PollStop(node) => self.poll_stop(node),
        }
        Ok(())
    }
}
