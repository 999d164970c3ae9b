//! Lets a writer that is cut off from the directory use it through another node.
//!
//! Only a log's writer can replace a replica. One that can't reach the directory would neither hear
//! that its replica drains or has died, nor be able to act on it. A drain would wait for the cut to
//! heal, and after two deaths so would its actors. So a draining replica, and each node that pings the
//! writer, chooses the next replicas for it, and runs its writes. Each write is conditional
//! on everything that it relies on, and could be delayed anyway, so it is safe for any node to send
//! it. The source of a move asks any node in the same way for the write that takes its shard back,
//! and whether another's write has done that. So does a target for a recovery's claim or a repair,
//! a founder for the first shard, and any node for a door's record.

use std::collections::{BTreeMap, BTreeSet};

use super::{choice, seating};
use crate::api::directory::{Outcome, SHARD, Txn, TxnId};
use crate::cluster::records::{self, ShardRecord};
use crate::cluster::view::Member;
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::log::{Choice, ProxyMessage};
use crate::time::Instant;

/// The other node's side. The writer's is in `chain`.
#[derive(Default)]
pub(crate) struct Proxy {
    next_offer: Instant,
    /// For each writer and key, the id that it gave the write, and this node's handle for the same write.
    running: BTreeMap<(NodeId, String), (TxnId, Write)>,
    /// Each writer, with each node that it has said it can't use.
    avoided: BTreeSet<(NodeId, NodeId)>,
}

impl Proxy {
    /// The neighbours that are `cut_off` have said that they lack the directory.
    pub(crate) fn tick(&mut self, cx: &mut Context, cut_off: impl Iterator<Item = NodeId>) {
        if !cx.view.reachable || !cx.is_past(self.next_offer) {
            return;
        }
        self.next_offer = cx.after(cx.config.tuning.log.between_offers);
        let offer = |writer: &Member| {
            let fits = |it: &Member| {
                (choice::stays(it) || is_kept_by(writer, it))
                    && !self.avoided.contains(&(writer.id(), it.id()))
            };
            let full = seating::full_nodes(&cx.view, writer.id(), cx.config.replicas);
            let choice = choice::best(cx, (writer.identity(), &full), fits);
            // A drain must not end beside a log that has too few.
            let replicas = cx.config.replicas;
            let least = if holds_up_a_drain(cx, writer) { replicas } else { replicas / 2 + 1 };
            (writer.id(), Some(choice).filter(|it| it.replicas.len() >= least))
        };
        let kept = cx.is_emptying().then(|| cx.view.writers_kept_by(&cx.me.name));
        let writers = kept.into_iter().flatten().chain(cut_off.filter_map(|it| cx.view.member(it)));
        let offers: BTreeMap<_, _> = writers.map(offer).collect();
        // With too few left it tries them all again, since a cut may have healed.
        let is_full = |choice: &Choice| {
            let others = choice.replicas.iter().skip(1).filter_map(|it| cx.view.member(it.id));
            1 + others.filter(|it| choice::stays(it)).count() == cx.config.replicas
        };
        self.avoided
            .retain(|(writer, _)| offers.get(writer).and_then(Option::as_ref).is_some_and(is_full));
        for (writer, choice) in offers {
            let unwanted = unwanted_replicas(cx, writer);
            cx.send(writer, Traffic::Proxy(ProxyMessage::Offer { choice, unwanted }));
        }
    }

    pub(crate) fn avoid(&mut self, writer: NodeId, nodes: Vec<NodeId>) {
        self.avoided.extend(nodes.into_iter().map(|node| (writer, node)));
    }

    pub(crate) fn run(&mut self, cx: &mut Context, writer: NodeId, id: TxnId, txn: Txn) {
        let key = match &txn.write[..] {
            [(key, _)] => key,
            [(founded, _), (shard, _), ..] if founded == records::FOUNDED => shard,
            _ => return,
        };
        // A write that found no answer here would keep this node's own shards from being fenced.
        let is_of_a_move = key.starts_with(SHARD) || key.starts_with(records::DOOR);
        let may_run = *key == records::member_key(writer) || (is_of_a_move && cx.view.reachable);
        let place = (writer, key.clone());
        if may_run && self.running.get(&place).is_none_or(|(running, _)| *running != id) {
            let replaced = self.running.insert(place, (id, cx.submit_unguarded(txn)));
            replaced.into_iter().for_each(|(_, write)| cx.writes.abandon(write));
        }
    }

    /// Any view is a state that the directory really had, so it serves the source as well as its own.
    pub(crate) fn tell_if_back(cx: &mut Context, source: NodeId, record: ShardRecord) {
        if cx.view.shard(record.range.first) == Some(record) {
            let is_interrupted = cx.view.is_interrupted(record);
            cx.send(source, Traffic::Proxy(ProxyMessage::Back { record, is_interrupted }));
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.running.retain(|&(writer, _), &mut (id, write)| {
            let outcome = match cx.writes.verdict(write) {
                None => return true,
                Some(Verdict::Won) => Outcome::Won,
                Some(Verdict::Lost(found)) => Outcome::Lost(found),
            };
            cx.send(writer, Traffic::Proxy(ProxyMessage::Outcome(id, outcome)));
            false
        });
    }
}

/// A draining node that keeps some of the log waits for it anyway, and is the last resort. Any other
/// must not be drawn in.
fn is_kept_by(writer: &Member, node: &Member) -> bool {
    let mut replicas = writer.record.segments.iter().flat_map(|segment| &segment.replicas);
    replicas.any(|it| it.name == node.identity().name)
}

fn holds_up_a_drain(cx: &Context, writer: &Member) -> bool {
    let replicas = writer.record.segments.iter().flat_map(|segment| &segment.replicas);
    let mut replica_nodes = replicas.filter_map(|it| cx.view.member(cx.view.live_id(&it.name)?));
    replica_nodes.any(|it| it.id() != writer.id() && !choice::stays(it))
}

fn unwanted_replicas(cx: &Context, writer: NodeId) -> Vec<NodeId> {
    let newest = cx.view.member(writer).and_then(|it| it.record.segments.last());
    let replicas = newest.into_iter().flat_map(|segment| &segment.replicas);
    let dead = replicas.filter(|it| cx.view.live_id(&it.name) != Some(it.id)).map(|it| it.id);
    dead.chain(cx.is_emptying().then_some(cx.me.id)).collect()
}
