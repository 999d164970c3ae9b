//! Doors: addresses that the network sends to one machine, and sockets that move in batches.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_core::api::client::ClientEvent;
use decant_core::api::door::{DoorAction, DoorEvent, DoorId, Ownership};
use decant_core::driver::Event;
use decant_core::ids::{ConnectionId, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::connections::{Destination, FlowId, Stage};
use super::{Happening, Host, World};
use crate::agenda::Micros;
use crate::check::{Verdict, Violation, ensure};

/// A door that is open in one process.
pub(super) struct Door {
    ownership: Ownership,
    /// Whether packets that no socket here takes are passed on.
    passing: bool,
    awaits_visit: bool,
    /// How many sockets follow the next batch, and how many more it has kept room for.
    expected: usize,
    promised: usize,
    /// The picked or frozen sockets of a source, or the restored ones of a target.
    batch: Vec<ConnectionId>,
}

#[derive(Default)]
pub(super) struct Doors {
    open: BTreeMap<(DoorId, NodeId), Door>,
    answering_until: BTreeMap<(DoorId, NodeId), Micros>,
    /// Where the network sends each door's packets.
    learned: BTreeMap<DoorId, NodeId>,
    /// Whether a cloud routes the addresses, so that no ARP request finds one that has gone astray.
    are_routed: bool,
    /// The machines that restore no socket, as if they had all the connections that they can hold.
    full: Vec<Host>,
    /// In a story, a player whose socket no other machine can restore.
    unroutable: Option<usize>,
    /// Those at which logins have taken all room that wasn't kept for a door.
    crowded: Vec<Host>,
    /// The machines whose announcements never end.
    hung_hooks: Vec<Host>,
    /// And those whose announcements fail.
    failing_hooks: Vec<Host>,
}

impl Doors {
    pub(super) fn is_open(&self, door: DoorId, node: NodeId) -> bool {
        self.open.contains_key(&(door, node))
    }
}

fn pack(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("numbers can be encoded").into()
}

fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the protocol hands on bytes as they were")
}

impl World {
    /// Whoever the network thinks has the door, or else whoever answers for it.
    fn route_to(&mut self, id: DoorId) -> Option<(NodeId, Host)> {
        if self.plan.config.front.is_some() {
            return self.route_through_front(id);
        }
        let serves =
            |node| self.host_of(node).filter(|_| self.doors.open.contains_key(&(id, node)));
        let learned = self.doors.learned.get(&id).and_then(|&node| Some((node, serves(node)?)));
        let mut answers = self.doors.answering_until.iter().filter(|_| !self.doors.are_routed);
        let (node, host) = learned.or_else(|| {
            answers.find_map(|(&(door, node), &until)| {
                (door == id && until > self.now()).then_some((node, serves(node)?))
            })
        })?;
        self.doors.learned.insert(id, node);
        Some((node, host))
    }

    /// Has the cloud carry out a request of this node only now.
    #[cfg(test)]
    pub(crate) fn assign_late(&mut self, door: DoorId, node: NodeId) {
        self.doors.are_routed = true;
        self.doors.learned.insert(door, node);
    }

    #[cfg(test)]
    pub(crate) fn hang_hooks_at(&mut self, hosts: &[Host]) {
        self.doors.hung_hooks = hosts.to_vec();
    }

    #[cfg(test)]
    pub(crate) fn fail_hooks_at(&mut self, hosts: &[Host]) {
        self.doors.failing_hooks = hosts.to_vec();
    }

    #[cfg(test)]
    pub(crate) fn machine_behind(&mut self, door: DoorId) -> Option<Host> {
        self.route_to(door).map(|(_, host)| host)
    }

    #[cfg(test)]
    pub(crate) fn refuse_sockets_at(&mut self, host: Host) {
        self.doors.full.push(host);
    }

    #[cfg(test)]
    pub(crate) fn crowd(&mut self, host: Host) {
        self.doors.crowded.push(host);
    }

    #[cfg(test)]
    pub(crate) fn remove_routes_to(&mut self, player: usize) {
        self.doors.unroutable = Some(player);
    }

    fn lacks_route(&self, image: &[u8]) -> bool {
        self.doors.unroutable.is_some_and(|it| it == self.flows[unpack::<FlowId>(image)].player)
    }

    /// Whether a batch of so many sockets, and the rest of its door, have room.
    fn makes_room(&mut self, host: Host, key: (DoorId, NodeId), kept: usize, count: usize) -> bool {
        let Some(door) = self.doors.open.get_mut(&key) else { return true };
        let fits = !self.doors.crowded.contains(&host) || count + door.expected <= kept;
        door.promised = if fits { door.expected } else { kept };
        fits
    }

    #[cfg(test)]
    pub(crate) fn take_sockets_again(&mut self) {
        self.doors.crowded.clear();
        self.doors.full.clear();
    }

    pub(super) fn knock(&mut self, id: DoorId, flow: FlowId) -> Verdict {
        let Some((node, host)) = self.route_to(id) else { return Ok(()) };
        let door = &self.doors.open[&(id, node)];
        if door.passing && self.sockets_of(flow).all(|(_, socket)| socket.host != host) {
            self.post(host, Event::Door(door.ownership, DoorEvent::Packets(vec![pack(&flow)])));
            return Ok(());
        }
        self.visit(id, node);
        self.take_in(host, flow)
    }

    fn visit(&mut self, id: DoorId, node: NodeId) {
        let door = self.doors.open.get_mut(&(id, node)).expect("the network has led there");
        if std::mem::take(&mut door.awaits_visit) {
            let event = Event::Door(door.ownership, DoorEvent::Visited);
            self.post(self.hosts[&node], event);
        }
    }

    pub(super) fn announced(&mut self, node: NodeId, ownership: Ownership) {
        if let Some(host) = self.host_of(node) {
            self.doors.learned.insert(ownership.door, node);
            self.post(host, Event::Door(ownership, DoorEvent::Announced));
        }
    }

    pub(super) fn work_door(
        &mut self,
        node: NodeId,
        ownership: Ownership,
        action: DoorAction,
    ) -> Verdict {
        use DoorAction::*;
        let (host, key) = (self.hosts[&node], (ownership.door, node));
        let is_open = self.doors.open.get(&key).is_some_and(|door| door.ownership == ownership);
        ensure!(is_open || action != Divert, Contract, "n{host} diverts unopened {ownership:?}");
        let kept = self.doors.open.get(&key).map_or(0, |it| it.promised + it.batch.len());
        if matches!(action, Open | Restore(_) | Close) {
            self.take_batch(key).into_iter().for_each(|id| self.socket(id).stage = Stage::Gone);
        }
        let failing = self.machines[host].doors_fail_until > self.now() && self.rng.bool();
        let event = match action {
            Open | Announce | Divert | Restore(_) if failing => {
                Some(DoorEvent::Failed("the kernel refused".into()))
            }
            Restore(ref images)
                if self.doors.full.contains(&host)
                    || !self.makes_room(host, key, kept, images.len()) =>
            {
                Some(DoorEvent::Failed(decant_core::api::door::NO_ROOM.into()))
            }
            Restore(ref images) if images.iter().any(|it| self.lacks_route(it)) => {
                Some(DoorEvent::Failed("there is no route to a client".into()))
            }
            Open => {
                let door = Door {
                    ownership,
                    passing: false,
                    awaits_visit: false,
                    expected: 0,
                    promised: 0,
                    batch: Vec::new(),
                };
                self.doors.open.insert(key, door);
                Some(DoorEvent::Opened { room: 1000 })
            }
            Announce if self.doors.hung_hooks.contains(&host) => None,
            Announce if self.doors.failing_hooks.contains(&host) => {
                Some(DoorEvent::Failed("the hook has failed".into()))
            }
            AwaitVisit => {
                self.doors.open.entry(key).and_modify(|door| door.awaits_visit = true);
                None
            }
            Knock => {
                let reached = self.route_to(ownership.door);
                if let Some((owner, _)) = reached.filter(|it| !self.are_parted(host, it.1)) {
                    self.visit(ownership.door, owner);
                }
                None
            }
            Announce => {
                let delay = self.delay() << self.rng.u8(..6);
                self.agenda.after(delay, Happening::Announced(node, ownership));
                None
            }
            AnswerArp(span) => {
                self.doors.answering_until.insert(key, self.now() + span.as_micros() as Micros);
                None
            }
            Count => Some(DoorEvent::Counted(self.live_at(host, ownership.door).len())),
            Trace(tracer) => Some(DoorEvent::Traced(tracer)),
            Lag(_) => None,
            Expect(rest) => {
                self.doors.open.entry(key).and_modify(|door| door.expected = rest);
                None
            }
            Probe => {
                let reached = self.route_to(ownership.door).map(|(node, _)| node);
                if reached == Some(node) {
                    self.post(host, Event::Door(ownership, DoorEvent::Packets(Vec::new())));
                }
                let reached = reached.filter(|other| !self.are_parted(host, self.hosts[other]));
                Some(DoorEvent::Probed(reached.map(drop).ok_or("no answer".into())))
            }
            Close => {
                self.doors.open.remove(&key);
                for id in self.live_at(host, ownership.door) {
                    let flow = self.socket(id).flow;
                    self.send_down(flow, None);
                    self.lose_socket(id);
                }
                None
            }
            _ if !self.doors.open.contains_key(&key) => None,
            action => self.move_sockets(host, key, action)?,
        };
        event.into_iter().for_each(|event| self.post(host, Event::Door(ownership, event)));
        Ok(())
    }

    fn move_sockets(
        &mut self,
        host: Host,
        key: (DoorId, NodeId),
        action: DoorAction,
    ) -> Result<Option<DoorEvent>, Violation> {
        let mut live = self.live_at(host, key.0);
        let (event, batch) = match action {
            DoorAction::Divert => {
                return Ok(Some(DoorEvent::Diverted {
                    connections: live.len(),
                    players: live.len(),
                }));
            }
            DoorAction::Pick(most) => {
                // A real door puts the sockets that it takes back at the end of its queue.
                if self.doors.unroutable.is_some() {
                    self.rng.shuffle(&mut live);
                }
                let batch = live[..self.rng.usize(..=2).min(most).min(live.len())].to_vec();
                for &id in &batch {
                    self.socket(id).stage = Stage::Held;
                    self.post(host, Event::Client(id, ClientEvent::Picked));
                    self.serve_partition(host, id.partition())?;
                }
                let (connections, left) = (batch.clone(), live.len() - batch.len());
                (Some(DoorEvent::Picked { connections, left }), batch)
            }
            DoorAction::Freeze(most) => {
                let mut batch = self.take_batch(key);
                batch.iter().try_for_each(|id| self.serve_partition(host, id.partition()))?;
                batch.drain(most.min(batch.len())..).try_for_each(|id| self.revive(id))?;
                (Some(DoorEvent::Frozen(batch.iter().map(|&id| self.freeze(id)).collect())), batch)
            }
            DoorAction::Restore(images) => {
                let images = images.iter().map(|image| unpack(image));
                let silent = |(flow, written)| self.add_socket(flow, host, Stage::Silent(written));
                let batch: Vec<_> = images.map(silent).collect();
                (Some(DoorEvent::Restored(batch.clone())), batch)
            }
            DoorAction::Thaw | DoorAction::Wake => {
                self.take_batch(key).into_iter().try_for_each(|id| self.revive(id))?;
                (None, Vec::new())
            }
            DoorAction::Release | DoorAction::Yield => {
                if action == DoorAction::Yield {
                    self.doors.answering_until.remove(&key);
                }
                self.take_batch(key).into_iter().for_each(|id| self.socket(id).stage = Stage::Gone);
                self.doors.open.entry(key).and_modify(|door| door.passing = true);
                (None, Vec::new())
            }
            DoorAction::Inject(packets) => {
                packets.iter().try_for_each(|packet| self.take_in(host, unpack(packet)))?;
                return Ok(None);
            }
            other => unreachable!("{other:?} concerns no socket"),
        };
        self.doors.open.entry(key).and_modify(|door| door.batch = batch);
        Ok(event)
    }

    fn freeze(&mut self, id: ConnectionId) -> Option<Bytes> {
        let flow = Some(self.socket(id)).filter(|socket| socket.stage == Stage::Held)?.flow;
        let written = self.flows[flow].written;
        self.socket(id).stage = Stage::Silent(written);
        self.totals.sockets_frozen += 1;
        Some(pack(&(flow, written)))
    }

    fn take_batch(&mut self, key: (DoorId, NodeId)) -> Vec<ConnectionId> {
        self.doors
            .open
            .get_mut(&key)
            .map(|door| std::mem::take(&mut door.batch))
            .unwrap_or_default()
    }

    fn live_at(&self, host: Host, door: DoorId) -> Vec<ConnectionId> {
        let flows =
            (0..self.flows.len()).filter(|&id| self.flows[id].to == Destination::Door(door));
        flows
            .filter_map(|id| self.live_socket(id))
            .filter(|it| it.1 == host)
            .map(|it| it.0)
            .collect()
    }
}
