//! Evens out connections where sockets can't move: after the cluster has grown, or after a roll, whose
//! last nodes come back empty.
//!
//! The node that has too few asks for more, a second's worth at a time. It alone knows that without
//! hearing of every other node, and so many nodes never rush to it at once.

use std::time::Duration;

use crate::api::tuning::placement::SURVEY_TIME;
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::LoadMessage;
use crate::peer::Traffic;
use crate::placer::{self, Survey};
use crate::time::Instant;

#[derive(Default)]
pub(crate) struct Invitations {
    next_round: Instant,
    /// The nodes that were asked for their connections in this round, once it has begun.
    asked: Option<Vec<NodeId>>,
    /// While it invites: with how many connections the last invitations would count as followed.
    expected: Option<u64>,
    /// How many rounds in a row were not. A load balancer may keep each client at one node.
    rounds_in_vain: u32,
    /// When a load balancer will have found this node.
    found_at: Instant,
}

impl Invitations {
    /// Whether it has too few clients, and more are on their way.
    pub(crate) fn are_open(&self) -> bool {
        self.expected.is_some()
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, connections: u64) {
        let is_active =
            cx.view.member(cx.me.id).is_some_and(|me| me.takes_actors() && me.is_well());
        if !cx.config.rebalance
            || !cx.config.doors.doors.is_empty()
            || !is_active
            || cx.drains.may_go_on(cx.now.instant)
        {
            let notice = cx.config.balancer.as_ref().map_or(Duration::ZERO, |it| it.notice);
            (self.found_at, self.next_round) = (cx.after(notice), cx.now.instant);
            (self.asked, self.expected) = (None, None);
        } else if let Some(asked) = self.asked.take_if(|asked| {
            !asked.iter().any(|node| cx.peers.awaits_report(*node, cx.now.instant))
        }) {
            self.end_round(cx, &asked, connections);
        } else if self.asked.is_none() && cx.is_past(self.next_round) {
            let count = if self.are_open() { Survey::Many } else { Survey::Few };
            let next = placer::other_active_nodes(cx).take(count as usize).map(Member::id);
            let asked = self.asked.insert(next.collect());
            asked.iter().for_each(|node| placer::ask(cx, *node));
        }
    }

    fn end_round(&mut self, cx: &mut Context, asked: &[NodeId], own: u64) {
        let tuning = cx.config.tuning.placement;
        let counts = asked.iter().filter_map(|it| Some((*it, cx.peers.report(*it)?.connections)));
        let counts = Vec::from_iter(counts);
        let all = own + counts.iter().map(|(_, count)| count).sum::<u64>();
        let mean = all / (counts.len() as u64 + 1);
        let wanted = mean.min(cx.config.max_connections);
        let (percent, slack) = tuning.too_few_clients;
        let enough = if self.are_open() { wanted } else { wanted * percent / 100 };
        let was_in_vain = self.expected.take().is_some_and(|expected| own < expected);
        if own + slack >= enough {
            (self.rounds_in_vain, self.next_round) = (0, cx.after(tuning.invite_every));
        } else if was_in_vain {
            self.next_round = cx.after(tuning.invite_every * (1 << self.rounds_in_vain.min(8)));
            self.rounds_in_vain += 1;
        } else {
            let count = (wanted - own).min(tuning.invited_per_second);
            let count = if cx.is_past(self.found_at) { count } else { 0 };
            invite(cx, &counts, mean, count);
            (self.expected, self.next_round) =
                (Some(own + count.div_ceil(4)), cx.after(SURVEY_TIME));
        }
    }
}

/// Asks each node for a part of `count` clients, by what it has beyond the mean.
fn invite(cx: &mut Context, counts: &[(NodeId, u64)], mean: u64, count: u64) {
    let surplus = |connections: u64| connections.saturating_sub(mean);
    let all: u64 = counts.iter().map(|(_, it)| surplus(*it)).sum();
    for &(node, connections) in counts.iter().filter(|(_, it)| *it > mean && count > 0) {
        let part = (surplus(connections) * count).div_ceil(all);
        cx.send(node, Traffic::Load(LoadMessage::Invite(part)));
    }
}
