//! Doors: which node has each, and how one moves with its sockets.
//!
//! A door's record gives every node its role. The source of a move writes `(target, source)`, moves
//! the sockets in batches and then the address, and writes `(target)`. If one of the two dies, the
//! other writes itself as the only owner. A target that lacks the directory is told of that death.
//! If every node in a record is dead, any node may claim the
//! door. Between its two writes a move needs no directory. See `docs/doors.md`.

mod address;
mod arrival;
mod batches;
mod confirmation;
mod departure;
mod list;
mod plan;
mod planner;
mod reachability_check;
mod repairs;
mod sizes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use self::address::DoorAddress;
use self::arrival::Arrival;
use self::departure::{Departure, Ending};
use self::planner::Planner;
pub(crate) use self::planner::{are_settled, status};
pub(crate) use self::repairs::Repairs;
use crate::api::door::{DoorAction, DoorEvent, DoorId, NO_ROOM, Ownership};
use crate::api::operator::{MoveStatus, Notice};
use crate::cluster::door_record::{DoorRecord, is_gone};
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::driver::Action;
use crate::hold_points::HoldPoints;
use crate::ids::{MoveId, NodeId};
use crate::load::Cargo;
use crate::partitions::Partitions;
use crate::peer::door::{Answer, DoorMessage, Request};
use crate::placer;
use crate::time::Instant;

/// What the doors need to know about drains, this node's and those of others.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Drains {
    /// This node is to be drained, but must move nothing yet.
    pub(crate) own_is_waiting: bool,
    /// How many nodes drain at once.
    pub(crate) count: usize,
    /// Whether one is under way or likely to follow, so that evening out doors would be in vain.
    pub(crate) may_go_on: bool,
}

#[derive(Debug)]
enum Role {
    Serving,
    Leaving(Departure),
    Arriving(Arrival),
}

/// A door whose record names this node.
#[derive(Debug)]
struct Door {
    record: DoorRecord,
    since: Instant,
    role: Role,
    address: DoorAddress,
}

#[derive(Debug, Default)]
pub(crate) struct Doors {
    here: BTreeMap<DoorId, Door>,
    /// This node's writes that won, and the records that it was told of. The view may not show them yet.
    won: BTreeMap<DoorId, DoorRecord>,
    writing: BTreeMap<DoorId, (Write, DoorRecord)>,
    /// Doors whose last write lost. They wait for a tick, by which the view may say why.
    lost: BTreeSet<DoorId>,
    planner: Planner,
    /// Whether this drain has had sockets that no node would take. Its clients are then asked to hand over too.
    pub(crate) lacks_takers: bool,
    /// Whether the last batch that was refused in this drain had room. Then more nodes wouldn't help.
    pub(crate) has_bad_sockets: bool,
    pub(crate) holds: HoldPoints,
    pub(crate) repairs: Repairs,
    /// Whether the node is so new that its kernel lets in no forwarder yet, or has never heard the holder.
    /// It is then ready for no door's move.
    pub(crate) awaits_front: bool,
}

/// The id of a move in statuses and hold points.
fn move_id(ownership: Ownership) -> MoveId {
    let name = format!("{} {}", ownership.door, ownership.generation);
    MoveId(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
}

impl Doors {
    /// Whether a drain must wait for doors. If no other node can hold one, they stay, and their
    /// clients must hand over. Once the node is drained, whoever can hold them claims them.
    pub(crate) fn must_move(&self, cx: &Context) -> bool {
        let moving = self.here.values().any(|door| door.record.source.is_some());
        let wanted = || planner::eligible_nodes(cx).any(|node| node != cx.me.id);
        let serves = self.here.values().any(|door| !door.record.is_given_up(&cx.view));
        moving || !self.writing.is_empty() || (serves && wanted())
    }

    pub(crate) fn count(&self) -> usize {
        self.here.len()
    }

    /// The doors whose packets the network should send here, without those that are leaving.
    pub(crate) fn announced(&self) -> impl Iterator<Item = Ownership> {
        let staying = self.here.values().filter(|door| !matches!(door.role, Role::Leaving(_)));
        staying.filter(|door| door.address.is_announced()).map(|door| door.record.ownership())
    }

    /// The leaving doors that their targets have announced, each with that target.
    pub(crate) fn handed_on(&self) -> impl Iterator<Item = (Ownership, NodeId)> {
        self.departures().filter_map(Departure::handed_on)
    }

    /// The moves that wait for a [`DoorEvent::Probed`]. Behind a front, that comes from the machines that steer.
    pub(crate) fn awaiting_probes(&self) -> impl Iterator<Item = Ownership> {
        self.departures().filter_map(Departure::awaited_probe)
    }

    /// Whether some of this node's sockets may be between two nodes.
    pub(crate) fn moves_sockets(&self) -> bool {
        self.departures().next().is_some()
    }

    pub(crate) fn obstacle(&self, cx: &Context) -> Option<String> {
        self.departures()
            .find_map(|departure| departure.obstacle(cx))
            .or_else(|| self.planner.obstacle(cx).filter(|_| !self.here.is_empty()))
    }

    pub(crate) fn problems(&self, cx: &Context) -> impl Iterator<Item = String> {
        let unserved = self.here.iter().filter_map(|(id, door)| door.address.problem(cx, *id));
        let unreachable = self.departures().filter_map(|departure| departure.problem(cx));
        unserved.chain(unreachable).chain(self.repairs.problem(cx.now.instant))
    }

    fn departures(&self) -> impl Iterator<Item = &Departure> {
        self.here.values().filter_map(|door| match &door.role {
            Role::Leaving(departure) => Some(departure),
            Role::Serving | Role::Arriving(_) => None,
        })
    }

    pub(crate) fn moves(&self, cx: &Context) -> impl Iterator<Item = MoveStatus> {
        self.here.values().filter_map(|door| {
            let (peer, step) = match &door.role {
                Role::Serving => return None,
                Role::Leaving(departure) => (departure.target, departure.step()),
                Role::Arriving(arrival) => (arrival.source, "arriving"),
            };
            Some(MoveStatus {
                id: move_id(door.record.ownership()),
                peer: cx.view.name(peer),
                step: format!("door {} {step}", door.record.door),
                age_ms: cx.now.instant.since(door.since).as_millis() as u64,
            })
        })
    }

    /// Follows changes in the directory: of its members, or of these doors' records.
    pub(crate) fn learn(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        doors: &[DoorId],
    ) {
        self.planner.learn(cx, doors);
        doors.iter().for_each(|&door| self.follow_record(cx, partitions, door));
    }

    fn record(&self, cx: &Context, door: DoorId) -> Option<DoorRecord> {
        let known = cx.view.door(door).into_iter().chain(self.won.get(&door).copied());
        known.max_by_key(|record| record.generation)
    }

    /// Takes the role that the door's newest record gives this node.
    fn follow_record(&mut self, cx: &mut Context, partitions: &mut Partitions, id: DoorId) {
        let Some(record) = self.record(cx, id) else { return };
        if self.here.get(&id).is_some_and(|door| door.record.generation >= record.generation) {
            return;
        }
        let (ownership, old) = (record.ownership(), self.here.remove(&id));
        self.planner.sizes.follow(record, cx.me.id);
        if let Some(old) = &old {
            self.holds.forget(move_id(old.record.ownership()));
        }
        if !record.names(cx.me.id) {
            return old.into_iter().for_each(|old| old.close(cx, partitions));
        }
        let last = old.as_ref().map(|old| old.record);
        let mut address = old.map_or_else(DoorAddress::new, |old| old.address);
        let role = match record.source {
            Some(source) if source == cx.me.id => {
                if address.is_contested(cx) {
                    address.contest(cx);
                }
                Role::Leaving(Departure::new(cx, ownership, record.owner, address.is_contested(cx)))
            }
            Some(source) => Role::Arriving(Arrival::new(ownership, source)),
            None => Role::Serving,
        };
        match &role {
            Role::Serving => {
                cx.notice(Notice::Info(format!(
                    "door {id} is here, at generation {}",
                    record.generation
                )));
                if last.map_or(record.generation.0 > 1, |it| it.has_a_dead_node(&cx.view)) {
                    address.contest(cx);
                }
                address.take();
            }
            Role::Leaving(_) => {
                cx.notice(Notice::Info(format!(
                    "door {id} leaves for {}",
                    cx.view.name(record.owner)
                )));
            }
            Role::Arriving(_) => address.give_up(),
        }
        address.open(cx, ownership);
        self.here.insert(id, Door { record, since: cx.now.instant, role, address });
        cx.wake_now();
    }

    pub(crate) fn handle(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        ownership: Ownership,
        event: DoorEvent,
    ) {
        let door =
            self.here.get_mut(&ownership.door).filter(|door| door.record.ownership() == ownership);
        let Some(Door { role, address, record, .. }) = door else { return };
        let is_restoring = matches!(role, Role::Arriving(arrival) if arrival.is_restoring());
        match &event {
            DoorEvent::Opened { room } => address.opened(*room),
            DoorEvent::Counted(0)
                if matches!(role, Role::Serving) && list::has_left(cx, ownership.door) =>
            {
                let last = *record;
                return self.write(cx, Some(last), last.retired());
            }
            DoorEvent::Counted(size) => {
                return self.planner.sizes.note(ownership.door, *size as u64);
            }
            DoorEvent::Repaired(result) => {
                let warning = self.repairs.note(cx.now.instant, result.clone());
                return warning.into_iter().for_each(|it| cx.warn(it));
            }
            DoorEvent::Announced => address.announced(cx),
            DoorEvent::Visited => return address.visited(cx),
            DoorEvent::Failed(reason) if !is_restoring => {
                address.failed(cx, ownership, reason.clone())
            }
            _ => {}
        }
        match role {
            Role::Serving => {}
            Role::Leaving(departure) => departure.handle(cx, partitions, address, event),
            Role::Arriving(_) if self.awaits_front && matches!(event, DoorEvent::Opened { .. }) => {
            }
            Role::Arriving(arrival) => arrival.handle(cx, address, event),
        }
    }

    pub(crate) fn hear(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        from: NodeId,
        ownership: Ownership,
        message: DoorMessage,
    ) {
        if matches!(message, DoorMessage::Knock) {
            return cx.act(Action::Door(ownership, DoorAction::Knock));
        }
        if let DoorMessage::Orphaned { source } = message {
            let Ownership { door, generation } = ownership;
            if self.record(cx, door).is_none_or(|known| known.generation < generation) {
                let record = DoorRecord { door, owner: cx.me.id, generation, source: Some(source) };
                self.won.insert(door, record);
                self.follow_record(cx, partitions, door);
            }
        }
        let door =
            self.here.get_mut(&ownership.door).filter(|door| door.record.ownership() == ownership);
        let Some(Door { role, address, .. }) = door else { return };
        match (role, message) {
            (Role::Leaving(departure), DoorMessage::ToSource(answer))
                if from == departure.target =>
            {
                if let Answer::NotRestored(_, reason) = &answer {
                    self.has_bad_sockets = !reason.ends_with(NO_ROOM);
                }
                departure.check_hold_point(cx, &mut self.holds);
                departure.hear(cx, partitions, answer);
            }
            (_, DoorMessage::ToTarget { request: Request::Ping, .. }) if self.awaits_front => {}
            (Role::Arriving(arrival), DoorMessage::ToTarget { released, request })
                if from == arrival.source =>
            {
                arrival.hear(cx, partitions, address, released, request);
            }
            (Role::Arriving(arrival), DoorMessage::Orphaned { .. }) => {
                arrival.take_over(cx, address)
            }
            _ => {}
        }
    }

    /// Starts this node's part of the plan: claims, and moves of its own doors.
    pub(crate) fn tick(&mut self, cx: &mut Context, drains: Drains, connections: u64) {
        self.lost.clear();
        self.has_bad_sockets &= cx.is_emptying();
        self.lacks_takers = cx.is_emptying()
            && !self.here.is_empty()
            && (self.lacks_takers
                || self.departures().any(Departure::is_refused)
                || (self.departures().all(Departure::is_idle) && self.planner.lacks_room(cx))
                || (!self.departures().any(Departure::has_released)
                    && planner::offers_in_vain(cx)));
        self.planner.sizes.pardon_refusers(cx);
        // A door may be waiting to learn how much room these moves leave.
        if cx.is_emptying() && self.departures().count() < self.here.len() {
            self.departures().for_each(|it| placer::ask(cx, it.target));
        }
        self.planner.tell_the_heirs(cx);
        // A move's target waits for these, and can't be drained meanwhile.
        self.writing.values().for_each(|(write, _)| cx.run_elsewhere_if_cut_off(*write));
        if !cx.me.takes_doors || !cx.view.reachable || !cx.view.is_founded() {
            return;
        }
        if self.planner.sizes.begin_count(cx, connections) {
            for door in self.here.values().filter(|door| matches!(door.role, Role::Serving)) {
                cx.act(Action::Door(door.record.ownership(), DoorAction::Count));
            }
        }
        let is_forlorn = |it: &&Door| matches!(it.role, Role::Serving) && it.address.is_forlorn(cx);
        if let Some(last) = self.here.values().find(is_forlorn).map(|door| door.record)
            && let Some(target) = planner::draw_a_taker(cx)
        {
            let next = DoorRecord::after(last.door, Some(last), target, Some(cx.me.id));
            self.write(cx, Some(last), next);
        }
        let mut departures =
            self.departures().filter(|it| !it.is_idle()).count() + self.writing.len();
        let most = cx.config.tuning.doors.max_departures;
        let may_give = departures < most
            && !drains.own_is_waiting
            && self.here.values().any(|door| matches!(door.role, Role::Serving));
        // More claims wouldn't help a directory that has yet to answer the last.
        let may_claim = !self.writing.iter().any(|(door, _)| !self.here.contains_key(door));
        for (last, next) in self.planner.own_writes(cx, drains, may_give) {
            // The plan was made from the view, which may lack this node's last write.
            if self.record(cx, next.door) != last {
                continue;
            }
            let may_leave = self.here.get(&next.door).is_some_and(|it| it.address.may_leave(cx));
            if next.source.map_or(may_claim, |_| may_give && may_leave && departures < most) {
                departures += 1;
                self.write(cx, last, next);
            }
        }
    }

    fn write(&mut self, cx: &mut Context, last: Option<DoorRecord>, next: DoorRecord) {
        if self.writing.contains_key(&next.door) || self.lost.contains(&next.door) {
            return;
        }
        let mut txn = next.replacing(last);
        if next.source.is_some() {
            // A node that has begun to drain since then must not be sent a door.
            txn.expect.push(cx.view.standing_entry(next.owner));
        }
        if let Some(DoorRecord { owner, .. }) = last.filter(|it| it.is_given_up(&cx.view)) {
            // One that was uncordoned since then may have clients there again.
            txn.expect.push(cx.view.standing_entry(owner));
        }
        self.writing.insert(next.door, (cx.submit(txn), next));
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        lease_until: Instant,
    ) {
        self.take_verdicts(cx, partitions);
        let is_busy = |door: &Door| matches!(&door.role, Role::Leaving(it) if it.is_busy());
        let busy = || self.departures().filter(|it| it.is_busy());
        let mut may_start = !busy().any(|it| it.keeps_the_pace(cx, busy().count()));
        let mut endings = Vec::new();
        for door in self.here.values_mut() {
            if let Role::Leaving(departure) = &mut door.role {
                departure.check_hold_point(cx, &mut self.holds);
            }
            let was_busy = is_busy(door);
            let stays =
                !matches!(door.role, Role::Leaving(_)) && !door.record.is_given_up(&cx.view);
            door.address.advance(cx, door.record.ownership(), lease_until, stays);
            // A door that failed to open is opened again, which would drop its frozen sockets.
            let may_leave = may_start && door.address.room().is_some();
            endings
                .extend(door.advance(cx, partitions, may_leave).map(|owner| (door.record, owner)));
            may_start &= was_busy || !is_busy(door);
        }
        // A move has its ending until the directory has taken that, and must count as one failure.
        endings.retain(|(last, _)| !self.writing.contains_key(&last.door));
        for (last, owner) in endings {
            if owner != last.owner {
                let now = cx.now.instant;
                cx.peers.note_failure(last.owner, Cargo::Door, now);
            } else {
                cx.peers.end_streak(Cargo::Door);
            }
            self.write(cx, Some(last), DoorRecord::after(last.door, Some(last), owner, None));
        }
    }

    fn take_verdicts(&mut self, cx: &mut Context, partitions: &mut Partitions) {
        let mut winners = Vec::new();
        self.writing.retain(|&door, &mut (write, record)| {
            match cx.writes.verdict(write) {
                None => return true,
                Some(Verdict::Won) => winners.push(record),
                Some(Verdict::Lost(_)) => _ = self.lost.insert(door),
            }
            false
        });
        for record in winners {
            self.won.insert(record.door, record);
            self.follow_record(cx, partitions, record.door);
        }
    }
}

impl Door {
    /// Returns the door's owner from now on, if its move is over.
    fn advance(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        may_start: bool,
    ) -> Option<NodeId> {
        match &mut self.role {
            Role::Serving => None,
            Role::Arriving(arrival) => {
                arrival.advance(cx);
                is_gone(&cx.view, arrival.source).then_some(cx.me.id)
            }
            Role::Leaving(departure) => {
                if departure.ending().is_none() && is_gone(&cx.view, departure.target) {
                    departure.fail(cx, partitions, "the target is dead");
                }
                departure.advance(cx, partitions, may_start);
                departure.ending().map(|ending| match ending {
                    Ending::Finished => departure.target,
                    Ending::Undone => cx.me.id,
                })
            }
        }
    }

    fn close(mut self, cx: &mut Context, partitions: &mut Partitions) {
        if let Role::Leaving(departure) = &mut self.role {
            departure.give_back(cx);
            partitions.end_move(self.record.door, Some(departure.target));
        }
        cx.act(Action::Door(self.record.ownership(), DoorAction::Close));
    }
}
