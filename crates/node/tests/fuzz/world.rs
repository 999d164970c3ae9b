//! The least that makes real nodes talk: a perfect disk, directory and network.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use decant_core::{
    Node, Partition,
    api::{
        client::{ClientAction, ClientEvent, Grant},
        config::{Config, Identity},
        directory::{DirectoryEvent, Outcome, Position, Txn, TxnId, Update},
        disk::{DiskEvent, DiskRequest, Inventory},
        objects::{ObjectError, ObjectReply, ObjectRequest},
        operator::{Command, Notice, Ticket},
        work::Worker,
    },
    driver::{Action, Event, PeerMessage},
    ids::{ConnectionId, DiskId, Index, NodeId, SegmentId},
    time::{Instant, Now, WallTime},
};
use decant_wire::{Channel, ClientFrame, DoorFrame, Message};

use crate::counters::Counters;

pub(crate) const STORY_MS: u64 = 12_000;
const STEP_MS: u64 = 5;
const NODES: u64 = 5;
const ACTORS: u32 = 16;
const GATEWAY: NodeId = NodeId(1);
const MOST_ACTIONS_IN_A_STEP: usize = 1_000_000;

struct Machine {
    node: Node,
    partition: Partition,
    inbox: Vec<Event>,
    disk: BTreeMap<(SegmentId, Index), Bytes>,
}

struct StoppedClock(Instant);

impl Worker for StoppedClock {
    fn now(&mut self) -> Instant {
        self.0
    }

    fn enter(&mut self, _: &decant_wire::Address, _: &str) {}

    fn leave(&mut self) {}
}

#[derive(Default)]
pub(crate) struct World {
    now_ms: u64,
    machines: BTreeMap<NodeId, Machine>,
    links: BTreeSet<(NodeId, NodeId)>,
    directory: BTreeMap<String, String>,
    objects: BTreeMap<String, Bytes>,
    pub(crate) answers: u64,
    pub(crate) last_answer_ms: u64,
    pub(crate) moves: u64,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let mut world = Self::default();
        for number in 1..=NODES {
            let identity = serde_json::json!({
                "id": NodeId(number), "name": format!("n{number}"), "disk": DiskId(number),
                "peer_address": "", "admin_address": "", "client_url": "",
                "max_actors": 1000, "game_version": 1, "takes_doors": false,
            });
            let identity: Identity = serde_json::from_value(identity).unwrap();
            let (game, empty) = (Arc::new(Counters), Inventory::default());
            let seed = seed * NODES + number;
            let mut node = Node::new(Config::default(), identity, game, empty, seed, world.now());
            let first = [
                DirectoryEvent::Snapshot(Position::default(), Vec::new()),
                DirectoryEvent::Reachable(true),
            ];
            let inbox = first.map(Event::Directory).into();
            world.machines.insert(
                NodeId(number),
                Machine { partition: node.add_partition(), node, inbox, disk: BTreeMap::new() },
            );
        }
        world
    }

    /// A client talks to some actors while one node drains and another dies. `forge` sees every
    /// message between nodes, and may send others ahead of it.
    pub(crate) fn tell_story(
        &mut self,
        mut forge: impl FnMut(u64, &PeerMessage) -> Vec<PeerMessage>,
    ) {
        while self.now_ms < STORY_MS {
            self.now_ms += STEP_MS;
            match self.now_ms {
                3000 => self.log_in(),
                5000 => self.post(NodeId(2), Event::Command(Ticket(1), Command::Drain)),
                7000 => drop(self.machines.remove(&NodeId(3))),
                now if now > 3000 && now % 10 == 0 => self.play(),
                _ => {}
            }
            for id in (1..=NODES).map(NodeId) {
                for action in self.step(id) {
                    if let Action::Send { to, message } = &action {
                        for message in forge(self.now_ms, message) {
                            self.post(*to, Event::Peer { from: id, message });
                        }
                    }
                    self.act(id, action);
                }
            }
        }
    }

    fn now(&self) -> Now {
        Now { instant: Instant(self.now_ms * 1000), wall: WallTime(self.now_ms * 1000) }
    }

    fn post(&mut self, to: NodeId, event: Event) {
        self.machines.entry(to).and_modify(|machine| machine.inbox.push(event));
    }

    fn client(&mut self, event: ClientEvent) {
        self.post(GATEWAY, Event::Client(ConnectionId(1), event));
    }

    fn log_in(&mut self) {
        let grant = Grant::unrestricted("player".into());
        self.client(ClientEvent::Opened {
            clock: false,
            grant,
            has_pass: false,
            session: None,
            epoch: 0,
            window: 0,
            speaks_json: true,
        });
        for key in 0..ACTORS {
            let (channel, actor) = (Channel(key + 1), format!("counter/{key}").parse().unwrap());
            self.client(ClientEvent::Frame(ClientFrame::Join {
                channel,
                actor,
                subscribe: true,
                repeat: None,
                stamp: None,
            }));
        }
    }

    fn play(&mut self) {
        let channel = Channel((self.now_ms / 10) as u32 % ACTORS + 1);
        let message = Message { name: "chatter".into(), body: Bytes::from_static(&[0xc0]) };
        let send = ClientFrame::Send { channel, seq: None, received: 0, ask: true, message };
        self.client(ClientEvent::Frame(send));
    }

    fn step(&mut self, id: NodeId) -> Vec<Action> {
        let now = self.now();
        let Some(Machine { node, partition, inbox, .. }) = self.machines.get_mut(&id) else {
            return Vec::new();
        };
        mem::take(inbox).into_iter().for_each(|event| match event.is_for_a_partition() {
            true => partition.handle(now, event),
            false => node.handle(now, event),
        });
        partition.advance(now);
        let mut turns = 0..1000;
        node.advance(now, &mut || turns.next().is_some());
        let actions: Vec<_> =
            std::iter::from_fn(|| partition.poll_action().or_else(|| node.poll_action())).collect();
        assert!(actions.len() < MOST_ACTIONS_IN_A_STEP, "a storm of actions");
        actions
    }

    fn act(&mut self, id: NodeId, action: Action) {
        match action {
            Action::Send { to, message } => self.post(to, Event::Peer { from: id, message }),
            Action::Link { node, .. } if self.links.insert((id.min(node), id.max(node))) => {
                self.post(id, Event::LinkUp(node));
                self.post(node, Event::LinkUp(id));
            }
            Action::Directory(number, txn) => self.transact(id, number, txn),
            Action::RefreshDirectory(request) => {
                self.post(id, Event::Directory(DirectoryEvent::Refreshed(request)));
            }
            Action::Work(job) => {
                let done = job.run(&mut StoppedClock(self.now().instant));
                self.post(id, Event::Done(done));
            }
            Action::Object(number, request) => {
                let reply = self.use_store(request);
                self.post(id, Event::Object(number, reply));
            }
            Action::Disk(request) => self.use_disk(id, request),
            Action::Client(_, ClientAction::Send(DoorFrame::Deliver { .. })) => {
                (self.answers, self.last_answer_ms) = (self.answers + 1, self.now_ms);
            }
            Action::Instruct(_, it) => self.post(id, Event::Instructions(it)),
            Action::Report(reports) => self.post(id, Event::Reports(reports)),
            Action::CloseEntrance(_) => self.post(id, Event::EntranceClosed),
            Action::Notice(Notice::Pause(_)) => self.moves += 1,
            Action::Restart { .. } | Action::Exit => drop(self.machines.remove(&id)),
            _ => {}
        }
    }

    fn transact(&mut self, id: NodeId, number: TxnId, Txn { expect, write }: Txn) {
        let current = |(key, _): &(String, _)| (key.clone(), self.directory.get(key).cloned());
        if expect.iter().any(|entry| current(entry) != *entry) {
            let lost = Outcome::Lost(expect.iter().chain(&write).map(current).collect());
            return self.post(id, Event::Directory(DirectoryEvent::Outcome(number, lost)));
        }
        self.post(id, Event::Directory(DirectoryEvent::Outcome(number, Outcome::Won)));
        // So few nodes have no relays, and only those read an update's position.
        let update = Update::merged(0, Position::default(), write.clone());
        for machine in self.machines.values_mut() {
            machine.inbox.push(Event::Directory(DirectoryEvent::Changed(update.clone())));
        }
        for (key, value) in write {
            match value {
                Some(value) => self.directory.insert(key, value),
                None => self.directory.remove(&key),
            };
        }
    }

    fn use_store(&mut self, request: ObjectRequest) -> Result<ObjectReply, ObjectError> {
        match request {
            ObjectRequest::Put { key, parts } => {
                self.objects.insert(key, parts.concat().into());
                Ok(ObjectReply::Stored)
            }
            ObjectRequest::Get { key, range } => {
                let object = self.objects.get(&key).ok_or(ObjectError::Missing)?;
                let within = |offset: u64| object.len().min(offset as usize);
                let range = range.unwrap_or(0..u64::MAX);
                Ok(ObjectReply::Data(object.slice(within(range.start)..within(range.end))))
            }
            ObjectRequest::List { .. } => Ok(ObjectReply::Listed(Vec::new())),
            ObjectRequest::Delete { .. } => Ok(ObjectReply::Deleted),
        }
    }

    fn use_disk(&mut self, id: NodeId, request: DiskRequest) {
        let Some(Machine { disk, inbox, .. }) = self.machines.get_mut(&id) else { return };
        match request {
            DiskRequest::Append { segment, index, batch } => {
                disk.insert((segment, index), batch);
                inbox.push(Event::Disk(DiskEvent::Synced(vec![(segment, index)])));
            }
            DiskRequest::Read { id, segment, from, .. } => {
                let run = (from.0..=u64::MAX).map_while(|at| disk.get(&(segment, Index(at))));
                inbox.push(Event::Disk(DiskEvent::Page(id, run.take(200).cloned().collect())));
            }
            DiskRequest::Trim { .. } | DiskRequest::Witness { .. } => {}
            DiskRequest::Forget(gone) => disk.retain(|(segment, _), _| *segment != gone),
        }
    }
}
