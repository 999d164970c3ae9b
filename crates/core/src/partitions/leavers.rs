//! When clients are asked to hand over and to which node, and when they are closed.
//!
//! A handover is a handshake, which costs the load balancer and the next node far more than a
//! message. So only a few are open at a time, and the next begins when one completes, unless the
//! deadline demands more. The same limit holds for each drain and for each destination, which all
//! drains share. So drains to many nodes go side by side, and those through one balancer take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Partitions;
use crate::api::tuning::drains::MOST_VANISHED;
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::load::{Cargo, Report, Urgency, Work};
use crate::peer::partition::{Instruction, Leave, Stragglers};
use crate::placer::{self, clients_dial_nodes};

#[derive(Default)]
pub(super) struct Leavers {
    wish: Wish,
    /// The clients that have yet to be asked, each with the node that has invited it, if one has.
    unasked: Vec<(ConnectionId, Option<NodeId>)>,
    /// Those that were asked once, and have neither left nor taken so long that they are asked again.
    /// Each has its destination: a node, or `None` if a balancer or the client chooses.
    open: BTreeMap<ConnectionId, Option<NodeId>>,
}

/// Which clients are to leave.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Wish {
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
            self.leavers.unasked.clear();
        }
        self.tell_all(Instruction::Leave(Leave::Stay));
    }

    /// Lets some clients go to a node that has too few, in place of those that it has asked for before.
    pub(crate) fn accept_invitation(&mut self, cx: &Context, from: NodeId, count: u64) {
        let is_welcome = !placer::takers(cx, Cargo::Client, |it| it.id == from).is_empty();
        if is_welcome && !cx.is_cordoned() {
            self.leavers.unasked.retain(|(.., to)| *to != Some(from));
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

    pub(super) fn take_leavers(
        &mut self,
        cx: &mut Context,
        partition: usize,
        mut ids: Vec<ConnectionId>,
        inviter: Option<NodeId>,
    ) {
        let Leavers { wish, unasked, open } = &mut self.leavers;
        // The partition may have made its list before it was told to ask these.
        ids.retain(|id| !open.contains_key(id));
        let listed = ids.iter().map(|id| (*id, inviter));
        match (*wish, inviter) {
            (Wish::AllAtOnce, None) => ids.into_iter().for_each(|id| self.ask_client(cx, id, None)),
            (Wish::All, None) => {
                unasked.retain(|(id, _)| id.partition() != partition);
                unasked.extend(listed);
            }
            // The list is worked off from its end.
            (Wish::TheInvited, Some(_)) => _ = unasked.splice(..0, listed),
            _ => {}
        }
    }

    /// Asks as many clients as the pace allows.
    pub(crate) fn ask_to_hand_over(&mut self, cx: &mut Context) {
        while let Some(&(id, inviter)) = self.leavers.unasked.last() {
            let is_busy = |node| !self.leavers.has_room(cx, Some(node));
            let to = inviter.or_else(|| emptiest_node(cx, is_busy));
            let urgency = match (self.leavers.has_room(cx, to), inviter) {
                (true, None) if awaits_reports(cx) => Urgency::Floor,
                (true, _) => Urgency::Awaited,
                (false, _) => Urgency::Floor,
            };
            if !cx.may_do(Work::Clients, urgency)
                || (urgency == Urgency::Floor && inviter.is_some())
            {
                return;
            }
            self.leavers.unasked.pop();
            cx.pace.spend(Work::Clients, 1.0);
            self.ask_client(cx, id, to);
        }
    }

    fn ask_client(&mut self, cx: &mut Context, id: ConnectionId, to: Option<NodeId>) {
        self.leavers.open.insert(id, to);
        let url = url_of_one_node(cx, to);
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

/// If clients dial nodes directly, the URL of this one, or else of the emptiest.
fn url_of_one_node(cx: &mut Context, node: Option<NodeId>) -> Option<String> {
    if !clients_dial_nodes(cx) {
        return None;
    }
    let node = node.or_else(|| emptiest_node(cx, |_| false))?;
    // Every node that drains at this time makes the same choice.
    cx.peers.add_clients(node, cx.drains.size().max(1) as u64, cx.now.instant);
    Some(cx.view.member(node)?.identity().client_url.clone())
}
