//! The doors of the whole cluster, as the view shows them, and this node's part in placing them.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::{self, Assignment, Place};
use super::sizes::Sizes;
use super::{Drains, list};
use crate::api::door::DoorId;
use crate::api::operator::{DoorStatus, Standing};
use crate::api::tuning::doors::SILENCE_TIMEOUT;
use crate::api::tuning::liveness::WATCHERS;
use crate::api::tuning::placement::IN_VAIN_TO_NAME;
use crate::cluster::door_record::{DoorRecord, is_gone};
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::{Cargo, Deadline, Work};
use crate::peer::Traffic;
use crate::peer::door::DoorMessage;
use crate::placer;
use crate::time::Instant;

/// The nodes that should have doors.
pub(super) fn eligible_nodes(cx: &Context) -> impl Iterator<Item = NodeId> {
    let fits = fits_doors(cx);
    let able = cx.view.active().filter(|member| fits(member.id(), member.takes_doors));
    placer::healthiest(able).into_iter().map(|member| member.id())
}

/// Whether a node, which may or may not take doors, is fit for one. If the front reaches none, none is worse than another.
fn fits_doors(cx: &Context) -> impl Fn(NodeId, bool) -> bool {
    let is_reached = |node| !cx.view.is_cut_from_front(node);
    let is_any_reached = cx.view.active().any(|it| it.takes_doors && is_reached(it.id()));
    move |node, takes_doors| takes_doors && (is_reached(node) || !is_any_reached)
}

/// The nodes that this one may give a door to, in the order of their ids.
fn takers(cx: &Context) -> Vec<NodeId> {
    let fits = fits_doors(cx);
    let takers = placer::takers(cx, Cargo::Door, |it| fits(it.id, it.takes_doors));
    takers.iter().map(|it| it.id()).collect()
}

/// Any of them but this node.
pub(super) fn draw_a_taker(cx: &mut Context) -> Option<NodeId> {
    let others = Vec::from_iter(takers(cx).into_iter().filter(|it| *it != cx.me.id));
    cx.random.choice(others)
}

/// Whether this node's doors find no taker. Failures may come of a passing fault, so the nodes are tried
/// again if the deadline leaves time for that.
pub(super) fn offers_in_vain(cx: &Context) -> bool {
    let (in_vain, round) = (cx.peers.in_vain_for(Cargo::Door), Cargo::Door.passed_over_for());
    let time_left = |it: Deadline| it.time_for(&cx.config.tuning, Work::Clients, cx.now.instant);
    match cx.drain_deadline.and_then(time_left) > Some(round) {
        true => in_vain >= round,
        false => in_vain >= IN_VAIN_TO_NAME || have_all_failed(cx),
    }
}

/// Whether every node that should have doors has lately failed to take one.
fn have_all_failed(cx: &Context) -> bool {
    eligible_nodes(cx).any(|node| node != cx.me.id) && takers(cx).is_empty()
}

/// What the node last reported. One that hasn't comes last.
fn connections_of(cx: &Context, node: NodeId) -> u64 {
    cx.peers.report(node).map_or(u64::MAX, |report| report.connections)
}

/// If actors follow their doors, a node gets doors in proportion to its cores.
fn weight(cx: &Context) -> impl Fn(NodeId) -> usize {
    let member = |node| cx.view.member(node).filter(|_| cx.seating.keeps_cells());
    move |node| member(node).map_or(1, |it| it.identity().cores.max(1))
}

fn places(cx: &Context) -> Vec<(DoorId, Place)> {
    let place = |door| match cx.view.door(door).filter(|record| !record.has_no_live_node(&cx.view))
    {
        None => Place::Nowhere,
        Some(record) if record.is_given_up(&cx.view) => Place::Nowhere,
        Some(DoorRecord { owner, source: None, .. }) => Place::At(owner),
        Some(DoorRecord { owner, source: Some(source), .. }) => {
            Place::Heading(if is_gone(&cx.view, owner) { source } else { owner })
        }
    };
    let places = list::in_use(cx).into_iter().map(|door| (door, place(door)));
    // A sick node keeps its doors until it drains, as long as clients reach them.
    let is_kept = |node| {
        cx.view.member(node).is_some_and(|it| it.takes_actors() && !it.is_well())
            && !cx.view.is_cut_from_front(node)
    };
    places.filter(|(_, place)| !matches!(place, Place::At(node) if is_kept(*node))).collect()
}

fn are_served(cx: &Context, doors: &[DoorId]) -> bool {
    let is_served = |it: DoorRecord| !it.has_a_dead_node(&cx.view) && !it.is_given_up(&cx.view);
    doors.iter().all(|door| cx.view.door(*door).is_some_and(is_served))
}

/// What can leave a door without a node: how many nodes are dead, which are drained, and whether this node's list leads.
fn circumstances(cx: &Context) -> (usize, Vec<NodeId>, bool) {
    let drained = cx.view.members().filter(|it| it.standing == Standing::Drained);
    (cx.view.dead().len(), drained.map(|it| it.id()).collect(), list::leads(cx))
}

/// Whether no door is moving or should be.
pub(crate) fn are_settled(cx: &Context) -> bool {
    let (places, eligible) = (places(cx), eligible_nodes(cx).collect::<Vec<_>>());
    places.iter().all(|(_, place)| !matches!(place, Place::Heading(_)))
        && plan::plan(&places, &eligible, cx.config.rebalance, (|_| 0, weight(cx))).is_empty()
}

pub(crate) fn status(cx: &Context) -> Vec<DoorStatus> {
    let name = |node| (!is_gone(&cx.view, node)).then(|| cx.view.name(node));
    let describe = |&door| {
        let record = cx.view.door(door);
        DoorStatus {
            address: door,
            url: cx.config.doors.url(door),
            owner: record.and_then(|record| name(record.owner)),
            generation: record.map(|record| record.generation).unwrap_or_default(),
            moving_from: record.and_then(|record| name(record.source?)),
        }
    };
    list::in_use(cx).iter().map(describe).collect()
}

#[derive(Debug, Default)]
pub(super) struct Planner {
    eligible: Vec<NodeId>,
    stable_at: Instant,
    /// Whether the last plan was final and empty, and nothing has changed since.
    is_done: bool,
    /// Whether every door is known to have a record that names no dead or drained node, and in which circumstances.
    all_served_at: Option<(usize, Vec<NodeId>, bool)>,
    /// How many doors wait to be claimed, and since when it has been that many.
    unclaimed: (usize, Instant),
    /// The moves whose source is dead and whose target lives, each with the time that was first seen.
    orphans: BTreeMap<DoorId, (DoorRecord, Instant)>,
    /// The node whose report it awaits before it gives that a door, and since when.
    asked: Option<(NodeId, Instant)>,
    pub(super) sizes: Sizes,
}

impl Planner {
    /// Takes in a change of members, or of these doors' records.
    pub(super) fn learn(&mut self, cx: &Context, doors: &[DoorId]) {
        self.is_done = false;
        self.all_served_at.take_if(|then| *then != circumstances(cx) || !are_served(cx, doors));
    }

    pub(super) fn obstacle(&self, cx: &Context) -> Option<String> {
        let why = if self.lacks_room(cx) {
            "no other node has room for a whole door; add a node or raise limits.connections"
        } else if have_all_failed(cx) {
            "every other node has failed to take a door; this node's log says why"
        } else {
            return None;
        };
        Some(why.into())
    }

    /// Whether each door that is served here is too large for every other node.
    pub(super) fn lacks_room(&self, cx: &Context) -> bool {
        self.sizes.fit_none_of(cx, eligible_nodes(cx).filter(|node| *node != cx.me.id))
    }

    fn find_orphans(&mut self, cx: &Context) {
        let orphans = cx.view.doors().copied().filter(|it| {
            it.source.is_some_and(|source| is_gone(&cx.view, source))
                && !is_gone(&cx.view, it.owner)
        });
        let seen = |record: DoorRecord| {
            let known = self.orphans.get(&record.door).filter(|(known, _)| *known == record);
            (record.door, known.copied().unwrap_or((record, cx.now.instant)))
        };
        self.orphans = orphans.map(seen).collect();
    }

    /// A target that is slow to write itself as the only owner may lack the directory, and know of
    /// neither the move nor the death. Nobody else may claim its door, so a few nodes tell it.
    pub(super) fn tell_the_heirs(&self, cx: &mut Context) {
        for (record, since) in self.orphans.values() {
            if let Some(source) = record.source
                && cx.is_past(*since + cx.config.tuning.doors.claim_timeout)
                && cx.random.usize(..cx.view.member_count().max(1)) < WATCHERS
            {
                let news = DoorMessage::Orphaned { source };
                cx.send(record.owner, Traffic::Door(record.ownership(), news));
            }
        }
    }

    /// The records that this node should replace, each with its replacement. A plan looks at every door, so
    /// the node makes one only if it can have a part in it.
    pub(super) fn own_writes(
        &mut self,
        cx: &mut Context,
        drains: Drains,
        may_give: bool,
    ) -> Vec<(Option<DoorRecord>, DoorRecord)> {
        if self.is_done {
            return Vec::new();
        }
        let was_served = self.all_served_at.is_some();
        if !was_served {
            self.find_orphans(cx);
            self.all_served_at = are_served(cx, &list::in_use(cx)).then(|| circumstances(cx));
        }
        if !eligible_nodes(cx).eq(self.eligible.iter().copied()) {
            (self.eligible, self.stable_at) = (
                eligible_nodes(cx).collect(),
                placer::complete_at(cx, cx.config.tuning.doors.stable_for),
            );
        }
        let is_stable = cx.is_past(self.stable_at);
        let is_final = is_stable && !drains.may_go_on;
        let stays = self.eligible.binary_search(&cx.me.id).is_ok();
        if was_served && (!may_give || (stays && !is_final)) {
            self.is_done = stays && is_final;
            return Vec::new();
        }
        let mut places = places(cx);
        places.retain(|&(door, _)| is_stable || cx.view.door(door).is_some());
        // Nodes that drain together must make the same plan, and their reports differ.
        let drains_alone = cx.is_cordoned() && drains.count <= 1;
        let rank = |node| if drains_alone { connections_of(cx, node) } else { 0 };
        let mut plan = plan::plan(
            &places,
            &self.eligible,
            is_final && cx.config.rebalance,
            (rank, weight(cx)),
        );
        self.is_done = is_final && plan.is_empty();
        // Each source paces only its own sockets, so a new node is given one door at a time.
        let heading =
            |(_, place): &(_, Place)| if let Place::Heading(to) = place { Some(*to) } else { None };
        let mut busy: BTreeSet<_> = places.iter().filter_map(heading).collect();
        let can_wait = |from: NodeId| self.eligible.binary_search(&from).is_ok();
        plan.retain(|it| busy.insert(it.to) || !it.from.is_some_and(can_wait));

        let claims = plan.iter().filter(|assignment| assignment.from.is_none()).count();
        if claims != self.unclaimed.0 {
            self.unclaimed = (claims, cx.now.instant);
        }
        let (mut given, mut plan): (Vec<_>, Vec<_>) =
            plan.into_iter().partition(|it| it.from == Some(cx.me.id));
        self.choose_by_size(cx, &mut given);
        plan.append(&mut given);
        let (takers, mut planned) = (takers(cx), Vec::new());
        let mine = plan.into_iter().filter_map(|Assignment { door, from, to }| {
            let to = match from {
                Some(from) if from == cx.me.id => {
                    let fits = |node: &NodeId| self.sizes.fits(cx, (door, *node), &planned);
                    let to = self.target(cx, takers.iter().copied().filter(fits).collect(), to)?;
                    planned.push((door, to));
                    to
                }
                Some(_) => return None,
                None => self.claimant(cx, to),
            };
            let last = cx.view.door(door);
            (from.unwrap_or(to) == cx.me.id).then(|| match last {
                Some(it) if from.is_none() && list::has_left(cx, door) => (last, it.retired()),
                _ => (last, DoorRecord::after(door, last, to, from)),
            })
        });
        mine.collect()
    }

    /// Chooses which of this node's doors go to the nodes that the plan names.
    fn choose_by_size(&mut self, cx: &mut Context, given: &mut Vec<Assignment>) {
        if self.eligible.binary_search(&cx.me.id).is_err() {
            return self.sizes.deal(given, |node| connections_of(cx, node));
        }
        // Evening out is in no hurry, so it takes one door at a time.
        let takers = takers(cx);
        let first = given.drain(..).find(|it| takers.contains(&it.to));
        let asked = self.asked.take();
        given.extend(first.and_then(|it| {
            let Some(theirs) = cx.peers.report(it.to).map(|report| report.connections) else {
                placer::ask(cx, it.to);
                // A report takes no detour, as the move does.
                let since =
                    asked.filter(|(node, _)| *node == it.to).map_or(cx.now.instant, |it| it.1);
                self.asked = Some((it.to, since));
                return cx.is_past(since + SILENCE_TIMEOUT).then_some(it);
            };
            Some(Assignment { door: self.sizes.evening_door(theirs).unwrap_or(it.door), ..it })
        }));
    }

    /// The planned node, if it is among the `takers`. Otherwise a drain takes the next, and evening out waits.
    fn target(&self, cx: &Context, mut takers: Vec<NodeId>, planned: NodeId) -> Option<NodeId> {
        if cx.is_cordoned() {
            placer::keep_the_least_tried(cx, Cargo::Door, &mut takers);
        }
        let from = cx.me.id;
        let next = takers.iter().find(|node| **node >= planned).or(takers.first());
        next.copied().filter(|next| *next == planned || self.eligible.binary_search(&from).is_err())
    }

    /// The planned node, and after each timeout in which no door was claimed, the next one.
    fn claimant(&self, cx: &Context, planned: NodeId) -> NodeId {
        let waited = cx.now.instant.since(self.unclaimed.1);
        let timeouts =
            (waited.as_millis() / cx.config.tuning.doors.claim_timeout.as_millis()) as usize;
        let first = self.eligible.partition_point(|&node| node < planned);
        self.eligible[(first + timeouts) % self.eligible.len()]
    }
}
