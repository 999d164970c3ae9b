//! When clients are asked to hand over and to which node, and when they are closed.
//!
//! A handover is a handshake, which costs the load balancer and the next node far more than a
//! message. So only a few are open at a time, and the next begins when one completes, unless the
//! deadline demands more. The same limit holds for each drain and for each destination, which all
//! drains share. So drains to many nodes go side by side, and those through one balancer take turns.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Partitions;
use crate::api::tuning::drains::MOST_VANISHED;
use crate::api::tuning::placement::CROWDED;
use crate::cluster::seating::Seat;
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::load::{Cargo, Report, Urgency, Work};
use crate::peer::partition::{Goal, Instruction, Leave, Stragglers};
use crate::placer::{self, clients_dial_nodes};

#[derive(Default)]
pub(super) struct Leavers {
    wish: Wish,
    /// The clients that have yet to be asked.
    unasked: Vec<(ConnectionId, Goal)>,
    /// Those that were asked once, and have neither left nor taken so long that they are asked again.
    /// Each has its destination: a node, or `None` if a balancer or the client chooses.
    open: BTreeMap<ConnectionId, Option<NodeId>>,
}

/// Which clients are to leave.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Wish {
    /// By a node that has too few, or by an actor that has a seat for them.
    #[default]
    TheInvited,
    All,
    AllAtOnce,
}

impl Leavers {
    pub(super) fn settle(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    /// Whether another handover to this destination may be open.
    fn has_room(&self, cx: &Context, destination: Option<NodeId>) -> bool {
        let most = cx.config.tuning.drains.open_handovers;
        let bound_there = self.open.values().filter(|to| **to == destination);
        self.open.len() < most && bound_there.count() < most.div_ceil(cx.drains.size().max(1))
    }
}

impl Partitions {
    /// Has all clients asked, at the node's pace. It is called at each tick for as long as that holds.
    pub(crate) fn list_leavers(&mut self, cx: &Context) {
        let closes_the_silent = cx.drain_deadline.is_some_and(|it| it.grace().is_some());
        self.leavers.wish = Wish::All;
        self.tell_all(Instruction::Leave(Leave::All { closes_the_silent }));
    }

    /// The same without a pace, because this node can do nothing for them.
    pub(crate) fn ask_all_to_hand_over(&mut self) {
        (self.leavers.wish, self.leavers.unasked) = (Wish::AllAtOnce, Vec::new());
        self.tell_all(Instruction::Leave(Leave::All { closes_the_silent: false }));
    }

    /// Ends what a drain began, because it was cancelled or the clients have nowhere to go.
    pub(crate) fn keep_clients(&mut self, cx: &Context) {
        if self.leavers.wish != Wish::TheInvited {
            self.leavers = Leavers::default();
        } else if cx.drains.size() > 0 {
            // Drains fill the emptiest nodes anyway, and the one that invited may be next.
            self.leavers.unasked.retain(|(_, goal)| matches!(goal, Goal::Seat(_)));
        }
        self.tell_all(Instruction::Leave(Leave::Stay));
    }

    /// Lets some clients go to a node that has too few, in place of those that it has asked for before.
    pub(crate) fn accept_invitation(&mut self, cx: &Context, from: NodeId, count: u64) {
        let is_welcome = !placer::takers(cx, Cargo::Client, |it| it.id == from).is_empty();
        if is_welcome && !cx.is_cordoned() {
            self.leavers.unasked.retain(|(.., to)| *to != Goal::Inviter(from));
            self.tell_each_its_part(count, |part| Leave::Some(from, part));
        }
    }

    /// Divides a number of connections among the partitions, in proportion to what they have.
    fn tell_each_its_part(&mut self, count: u64, step: impl Fn(u64) -> Leave) {
        let mut left = self.connection_count();
        let mut count = count.min(left);
        for it in self.all.iter_mut().filter(|it| it.tally.connections > 0) {
            let part = (count * it.tally.connections).div_ceil(left);
            (count, left) = (count - part, left - it.tally.connections);
            it.outbox.list.extend((part > 0).then(|| Instruction::Leave(step(part))));
        }
    }

    /// The list is worked off from its end.
    pub(super) fn take_leavers(
        &mut self,
        cx: &mut Context,
        partition: usize,
        mut listed: Vec<(ConnectionId, Goal)>,
        are_all: bool,
    ) {
        let Leavers { wish, unasked, open } = &mut self.leavers;
        // The partition may have made its list before it was told to ask these.
        listed.retain(|(id, _)| !open.contains_key(id));
        match (*wish, are_all) {
            (Wish::AllAtOnce, true) => {
                listed.into_iter().for_each(|it| self.ask_client(cx, it.0, None))
            }
            (Wish::All, true) => {
                unasked.retain(|(id, _)| id.partition() != partition);
                unasked.splice(..0, listed.extract_if(.., |(_, goal)| is_yet_to_move(cx, *goal)));
                unasked.extend(listed);
            }
            (Wish::TheInvited, false) => {
                let ids = FxHashSet::from_iter(listed.iter().map(|(id, _)| *id));
                unasked.retain(|(id, _)| !ids.contains(id));
                unasked.splice(..0, listed);
            }
            _ => {}
        }
    }

    /// Asks as many clients as the pace allows.
    pub(crate) fn ask_to_hand_over(&mut self, cx: &mut Context) {
        let must_leave = self.leavers.wish != Wish::TheInvited;
        while let Some(&(id, goal)) = self.leavers.unasked.last() {
            let seat = free_seat(cx, goal, self.connection_count());
            let is_unsure = matches!(seat, Poll::Pending)
                || (must_leave && (is_yet_to_move(cx, goal) || awaits_reports(cx)));
            let (to, url) = match (seat, goal) {
                (Poll::Ready(Some(seat)), _) => (Some(seat.node), Some(seat.url)),
                (Poll::Ready(None), Goal::Seat(_)) if !must_leave => {
                    self.leavers.unasked.pop();
                    continue;
                }
                (_, Goal::Inviter(node)) => (Some(node), None),
                _ => (emptiest_node(cx, |node| !self.leavers.has_room(cx, Some(node))), None),
            };
            let may_go = self.leavers.has_room(cx, to) && !is_unsure;
            let urgency = if may_go { Urgency::Awaited } else { Urgency::Floor };
            if !(may_go || must_leave) || !cx.may_do(Work::Clients, urgency) {
                return;
            }
            self.leavers.unasked.pop();
            cx.pace.spend(Work::Clients, 1.0);
            self.ask_client(cx, id, to.map(|node| (node, url)));
        }
    }

    /// Without a URL it names the node's own, if clients dial nodes directly.
    fn ask_client(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        to: Option<(NodeId, Option<String>)>,
    ) {
        self.leavers.open.insert(id, to.as_ref().map(|it| it.0));
        let to = to.or_else(|| Some((emptiest_node(cx, |_| false)?, None)));
        // Every node that drains at this time makes the same choice, and any node may be filling the same seats.
        let is_seat = !cx.is_cordoned() && matches!(to, Some((_, Some(_))));
        let senders = if is_seat { cx.view.totals.active } else { cx.drains.size() };
        let url = to.and_then(|(node, url)| {
            let member = cx.view.member(node).filter(|_| clients_dial_nodes(cx));
            let url = url.or_else(|| Some(member?.identity().client_url.clone()))?;
            cx.peers.add_clients(node, senders.max(1) as u64, cx.now.instant);
            Some(url)
        });
        self.tell(id.partition(), Instruction::Leave(Leave::Ask(id, url)));
    }

    /// Closes the clients that have vanished, of a drain that began with `at_start`.
    pub(crate) fn cut_vanished(&mut self, cx: &Context, at_start: u64) {
        if let Some(grace) = cx.drain_deadline.and_then(|it| it.grace())
            && self.stragglers().is_some_and(|it| it.silent <= at_start.div_ceil(MOST_VANISHED))
        {
            self.tell_all(Instruction::Leave(Leave::CutSilent(grace)));
        }
    }

    /// Closes up to `most` connections, because the node must go.
    pub(crate) fn cut_any(&mut self, most: u64) {
        self.tell_each_its_part(most, |part| Leave::CutAny(part as usize));
    }

    /// They are unknown until all partitions have counted them.
    fn stragglers(&self) -> Option<Stragglers> {
        self.all.iter().try_fold(Stragglers::default(), |sum, it| {
            let Stragglers { plain, slow, silent } = it.tally.stragglers?;
            let (plain, slow, silent) = (sum.plain + plain, sum.slow + slow, sum.silent + silent);
            Some(Stragglers { plain, slow, silent })
        })
    }

    /// Why clients that are to hand over are still here.
    pub(crate) fn obstacle(&self, cx: &Context) -> Option<String> {
        let why = match self.stragglers()? {
            Stragglers { plain: 0, slow: 0, .. } => return None,
            Stragglers { plain: 0, slow, .. } => format!(
                "{slow} clients were asked to hand over and haven't; \
                 `decant doctor` shows whether they can connect elsewhere"
            ),
            Stragglers { plain, .. } => {
                format!("{plain} clients can't hand over and their sockets can't move")
            }
        };
        let left = cx.drain_deadline.and_then(|it| it.time_left(cx.now.instant));
        Some(match left {
            Some(left) => {
                let left = Duration::from_secs(left.as_secs());
                format!("{why}; they are closed just before the deadline, in {left:?}")
            }
            None => format!("{why}; `decant drain` would give them a deadline"),
        })
    }
}

/// Whether the node with the fewest connections may be one whose report is still on its way.
fn awaits_reports(cx: &Context) -> bool {
    clients_dial_nodes(cx)
        && cx.view.active().any(|it| cx.peers.awaits_report(it.id(), cx.now.instant))
}

/// If clients dial nodes directly, the one with the fewest connections, but a busy one only if all are.
/// Sent at random, clients would pile up on the last nodes of a roll.
fn emptiest_node(cx: &Context, is_busy: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    if !clients_dial_nodes(cx) {
        return None;
    }
    let cost = |node, report: &Report| (is_busy(node), report.connections);
    Some(placer::cheapest(cx, Cargo::Client, |it| it.id != cx.me.id, cost)?.0)
}

/// Whether the goal is an actor that must itself leave its node. Its client waits for that, unless the deadline presses.
fn is_yet_to_move(cx: &Context, goal: Goal) -> bool {
    matches!(goal, Goal::Seat(actor) if !cx.seating.stays(actor))
}

/// The goal's seat, if the actor and its door are both there, and that node has room. A node that is crowded
/// takes clients only from one that has more.
fn free_seat(cx: &mut Context, goal: Goal, own_clients: u64) -> Poll<Option<Seat>> {
    let Goal::Seat(actor) = goal else { return Poll::Ready(None) };
    let is_there = |seat: &Seat| {
        let member = cx.view.member(seat.node).filter(|it| it.takes_actors() && it.is_well());
        let owns = cx.routes.get(actor).is_some_and(|it| it.owner == seat.node);
        member.is_some() && owns && seat.node != cx.me.id && !seat.is_moving
    };
    let Some(seat) = cx.seating.seat(actor).filter(is_there) else { return Poll::Ready(None) };
    if cx.peers.report(seat.node).is_none() && !cx.peers.awaits_report(seat.node, cx.now.instant) {
        placer::ask(cx, seat.node);
    }
    let has_room = |it: &Report| {
        (it.connections as f64) < it.max_connections as f64 * CROWDED
            || it.connections < own_clients.min(it.max_connections)
    };
    match cx.peers.awaits_report(seat.node, cx.now.instant) {
        true => Poll::Pending,
        false => Poll::Ready(cx.peers.report(seat.node).is_some_and(has_room).then_some(seat)),
    }
}
