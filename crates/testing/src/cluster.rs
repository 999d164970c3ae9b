//! Real nodes in one thread, with a perfect network and a clock that stands still until it is set.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{panic, sync::Arc, thread};

use decant::Address;
use decant_core::api::config::{Config, Identity};
use decant_core::api::directory::{DirectoryEvent, LIVE, Outcome, Txn};
use decant_core::api::game::Game;
use decant_core::api::work::Worker;
use decant_core::driver::{Action, Event};
use decant_core::ids::NodeId;
use decant_core::time::{Instant, Now, WallTime};
use decant_core::{Node, Partition};

use crate::storage::{Directory, Disk, Objects};

pub(crate) struct Cluster {
    /// What the wall clock read when the monotonic one read zero.
    epoch: WallTime,
    pub(crate) now: Instant,
    machines: BTreeMap<NodeId, Machine>,
    links: BTreeSet<(NodeId, NodeId)>,
    directory: Directory,
    objects: Objects,
}

struct Machine {
    node: Node,
    partition: Partition,
    inbox: VecDeque<Event>,
    disk: Disk,
}

impl Cluster {
    pub(crate) fn new(epoch: WallTime) -> Self {
        let (machines, links, directory, objects) = Default::default();
        Self { epoch, now: Instant(0), machines, links, directory, objects }
    }

    pub(crate) fn start(
        &mut self,
        config: Config,
        identity: Identity,
        game: Arc<dyn Game + Send + Sync>,
        seed: u64,
        disk: Disk,
    ) {
        let id = identity.id;
        let mut node = Node::new(config, identity, game, disk.inventory(), seed, self.clocks());
        let first = [self.directory.snapshot(), DirectoryEvent::Reachable(true)];
        let inbox = first.map(Event::Directory).into();
        self.machines.insert(id, Machine { partition: node.add_partition(), node, inbox, disk });
    }

    /// Switches a node off, and declares it dead at once, as its peers would after a while.
    /// Returns its disk.
    pub(crate) fn stop(&mut self, node: &Identity) -> Disk {
        let machine = self.machines.remove(&node.id).expect("it runs");
        let write = vec![(format!("{LIVE}{}", node.name), None)];
        self.transact(Txn { expect: Vec::new(), write });
        machine.disk
    }

    pub(crate) fn post(&mut self, to: NodeId, event: Event) {
        self.machines.entry(to).and_modify(|machine| machine.inbox.push_back(event));
    }

    /// When a node next has something to do, if only its upkeep.
    pub(crate) fn deadline(&self) -> Instant {
        self.machines.values().map(|it| it.node.deadline()).min().unwrap_or(Instant::NEVER)
    }

    /// When time next gives an actor something to do.
    pub(crate) fn next_alarm(&self) -> Instant {
        self.machines.values().map(|it| it.node.next_alarm()).min().unwrap_or(Instant::NEVER)
    }

    /// Gives a pass to a node that has something to do now, unless none has. Returns those of its
    /// actions that concern clients, effects or an operator.
    pub(crate) fn step(&mut self) -> Option<Vec<Action>> {
        let now = self.clocks();
        let is_due = |it: &Machine| {
            !it.inbox.is_empty() || it.partition.has_work() || it.node.deadline() <= now.instant
        };
        let (&id, Machine { node, partition, inbox, .. }) =
            self.machines.iter_mut().find(|(_, it)| is_due(it))?;
        inbox.drain(..).for_each(|event| match event.is_for_a_partition() {
            true => partition.handle(now, event),
            false => node.handle(now, event),
        });
        partition.advance(now);
        node.advance(now, &mut || true);
        let next = || partition.poll_action().or_else(|| node.poll_action());
        let actions = Vec::from_iter(std::iter::from_fn(next));
        Some(actions.into_iter().filter_map(|action| self.act(id, action)).collect())
    }

    fn clocks(&self) -> Now {
        Now { instant: self.now, wall: self.epoch + self.now.since(Instant(0)) }
    }

    /// Carries an action out, or else gives it back.
    fn act(&mut self, id: NodeId, action: Action) -> Option<Action> {
        let event = match action {
            Action::Send { to, message } => {
                self.post(to, Event::Peer { from: id, message });
                return None;
            }
            Action::Link { node, .. } | Action::LinkWhenNeeded { node, .. }
                if self.links.insert((id.min(node), id.max(node))) =>
            {
                self.post(node, Event::LinkUp(id));
                Event::LinkUp(node)
            }
            Action::Directory(number, txn) => {
                Event::Directory(DirectoryEvent::Outcome(number, self.transact(txn)))
            }
            Action::RefreshDirectory(it) => Event::Directory(DirectoryEvent::Refreshed(it)),
            // Every node is told of each change at once.
            Action::WatchDirectory(_) | Action::UpdateDirectory(_) | Action::Remember(_) => {
                return None;
            }
            Action::Disk(request) => Event::Disk(self.machines.get_mut(&id)?.disk.serve(request)?),
            Action::Object(number, request) => Event::Object(number, self.objects.serve(request)),
            Action::Work(job) => {
                let mut worker = StoppedClock(self.now);
                Event::Done(outside_tokio(move || job.run(&mut worker)))
            }
            Action::Instruct(_, instructions) => Event::Instructions(instructions),
            Action::Report(reports) => Event::Reports(reports),
            Action::CloseEntrance(_) => Event::EntranceClosed,
            other => return Some(other),
        };
        self.post(id, event);
        None
    }

    fn transact(&mut self, txn: Txn) -> Outcome {
        let outcome = self.directory.transact(&txn);
        for machine in self.machines.values_mut().filter(|_| outcome == Outcome::Won) {
            machine.inbox.push_back(Event::Directory(self.directory.last_change(&txn.write)));
        }
        outcome
    }
}

/// A node's turns run in no runtime, so a handler that needs one must fail in an async test too.
fn outside_tokio<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if tokio::runtime::Handle::try_current().is_err() {
        return work();
    }
    let builder = thread::Builder::new().stack_size(decant_wire::typed::STACK_BYTES);
    let outcome =
        thread::scope(|scope| builder.spawn_scoped(scope, work).expect("a thread starts").join());
    outcome.unwrap_or_else(|panic| panic::resume_unwind(panic))
}

/// A worker on which the game's code takes no time.
struct StoppedClock(Instant);

impl Worker for StoppedClock {
    fn now(&mut self) -> Instant {
        self.0
    }

    fn enter(&mut self, _: &Address, _: &str) {}

    fn leave(&mut self) {}
}
