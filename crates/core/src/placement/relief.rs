//! Moving hot actors off a busy node, by the load that each node measures.
//!
//! Shares of ids say nothing about a few actors that run far more turns than the rest. One of them
//! is moved only if that leaves its new node well below where the old one was. Until the move shows
//! in their loads, the old node gives no other and the new one takes no other. So under a steady
//! load each move evens things out, and the moves come to an end.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Choice, can_follow};
use crate::context::Context;
use crate::handoff::{Handoffs, MEASURED_AFTER, Purpose};
use crate::host::Host;
use crate::ids::{ActorId, NodeId, Range};
use crate::time::Instant;

/// An actor is hot from this many turns a second on.
const HOT_TURNS: u64 = 500;
/// A move must have looked worth it for this long, so that a burst moves nothing.
const PATIENCE: Duration = Duration::from_secs(30);
/// The actor's new node must end up at no more than this part of the old one's load.
const GAIN: f64 = 0.75;

#[derive(Default)]
pub(super) struct Relief {
    /// When to give an actor away, if until then there is always one whose move would help.
    due: Option<Instant>,
    /// Passed over for as long as another neighbour will do.
    refusers: BTreeSet<NodeId>,
}

impl Relief {
    pub(super) fn next(
        &mut self,
        cx: &Context,
        host: &Host,
        handoffs: &Handoffs,
    ) -> Option<Choice> {
        let Some((actor, target)) = self.best_move(cx, host) else {
            *self = Self::default();
            return None;
        };
        let due = self.due.get_or_insert(cx.after(PATIENCE));
        if handoffs.departing().next().is_some() {
            *due = cx.after(MEASURED_AFTER).max(*due);
        }
        if !cx.is_past(*due) {
            return None;
        }
        let shard =
            host.shards().find(|it| it.record().range.contains(actor) && it.is_idle())?.record();
        let range = Range::only(actor);
        if shard.range != range {
            return Some(Choice::split(shard, shard.range.around(range)));
        }
        *due = cx.after(MEASURED_AFTER);
        Some(Choice::Move { range, target, purpose: Purpose::Relief })
    }

    pub(super) fn note_refusal(&mut self, target: NodeId) {
        self.refusers.insert(target);
    }

    /// The idlest of the neighbours, whose pongs tell their loads, and the hottest actor that fits
    /// there.
    fn best_move(&self, cx: &Context, host: &Host) -> Option<(ActorId, NodeId)> {
        let able = |node: &NodeId| {
            let member = cx.view.member(*node).filter(|_| !self.refusers.contains(node));
            member.is_some_and(|it| it.takes_actors() && can_follow(&cx.me)(it.identity()))
        };
        let loads = cx.neighbours.iter().map(|(&node, vitals)| (vitals.turns_per_second, node));
        let (theirs, target) = loads.filter(|(_, node)| able(node)).min()?;
        let mine = cx.turns_per_second;
        let helps = |turns: u64| {
            turns >= HOT_TURNS && theirs.saturating_add(turns) as f64 <= mine as f64 * GAIN
        };
        let (actor, _) = host.census.hottest.iter().find(|(_, turns)| helps(*turns))?;
        Some((cx.view.id_of(actor), target))
    }
}
