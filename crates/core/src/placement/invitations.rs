//! Evens out connections where sockets can't move, as after a roll, whose last nodes come back empty.
//!
//! The node that has too few asks for more. It alone knows that without hearing of every other node,
//! and so many nodes never rush to it at once.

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
    /// When to ask for the others' connections, or to act on the answers.
    next_at: Instant,
    has_asked: bool,
    /// With how many connections the last invitations would count as followed.
    expected: u64,
    /// How many rounds in a row were not. A load balancer may keep each client at one node.
    rounds_in_vain: u32,
}

impl Invitations {
    pub(crate) fn tick(&mut self, cx: &mut Context, connections: u64) {
        let every = cx.config.tuning.placement.invite_every;
        let is_active =
            cx.view.member(cx.me.id).is_some_and(|me| me.takes_actors() && me.is_well());
        if !cx.config.rebalance
            || !cx.config.doors.doors.is_empty()
            || !is_active
            || cx.drains.may_go_on(cx.now.instant)
        {
            // A load balancer needs a moment to find a node that has come back.
            (self.next_at, self.has_asked) = (cx.after(every), false);
        } else if !cx.is_past(self.next_at) {
        } else if std::mem::replace(&mut self.has_asked, true) {
            self.rounds_in_vain =
                if connections < self.expected { self.rounds_in_vain + 1 } else { 0 };
            let invited = invite(cx, connections);
            self.expected = if invited > 0 { connections + invited / 4 } else { 0 };
            (self.next_at, self.has_asked) =
                (cx.after(every * (1 << self.rounds_in_vain.min(8))), false);
        } else {
            placer::survey(cx, Survey::Few);
            self.next_at = cx.after(SURVEY_TIME);
        }
    }
}

/// Asks the nodes that have reported for what they have beyond the mean, and returns how many that is.
fn invite(cx: &mut Context, own: u64) -> u64 {
    let others = cx.view.active().map(Member::id).filter(|node| *node != cx.me.id);
    let counts: Vec<(NodeId, u64)> =
        others.filter_map(|node| Some((node, cx.peers.report(node)?.connections))).collect();
    let mean =
        (own + counts.iter().map(|(_, count)| count).sum::<u64>()) / (counts.len() as u64 + 1);
    let wanted = mean.min(cx.config.max_connections);
    let (percent, slack) = cx.config.tuning.placement.too_few_clients;
    if own + slack >= wanted * percent / 100 {
        return 0;
    }
    let surplus = |count: u64| count.saturating_sub(mean);
    let all: u64 = counts.iter().map(|(_, count)| surplus(*count)).sum();
    for (node, count) in counts.into_iter().filter(|(_, count)| *count > mean) {
        // Other nodes may be short too, and will ask for their parts.
        let part = surplus(count) * (wanted - own) / all;
        cx.send(node, Traffic::Load(LoadMessage::Invite(part)));
    }
    wanted - own
}
