//! Choosing the replicas of a segment.

use std::collections::BTreeSet;

use crate::api::config::Identity;
use crate::api::operator::{Health, Standing};
use crate::cluster::records::{self, ReplicaRecord};
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::NodeId;
use crate::load::Cargo;
use crate::peer::log::Choice;
use crate::stop_record::StopRecord;

/// Rates a set of replicas. Each field counts the replicas with some quality, and the most
/// important field comes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Score {
    pub(super) alive: usize,
    pub(super) prompt: usize,
    pub(super) staying: usize,
    pub(super) active: usize,
    pub(super) direct: usize,
    pub(super) with_room: usize,
    pub(super) zones: usize,
}

/// The writer and those after it on the ring that `fit`, so that each node keeps about as many
/// replicas. The `full` nodes are those of [`seating`](super::seating).
pub(super) fn best(
    cx: &Context,
    (writer, full): (&Identity, &[NodeId]),
    fits: impl Fn(&Member) -> bool,
) -> Choice {
    // A node that has saved its actors stays only for those that stop with it.
    let stops = StopRecord::of(&cx.view, writer.id).is_some();
    let is_usable = |it: &Member| {
        matches!(it.standing, Standing::Active | Standing::Draining)
            && fits(it)
            && (stops || !StopRecord::is_saved(&cx.view, it.id()))
    };
    let mut chosen = vec![writer];
    let mut zones = Vec::from_iter(cx.view.member(writer.id).map(|it| it.zone));
    while chosen.len() < cx.config.replicas {
        let is_new = |it: &&Member| chosen.iter().all(|other| other.id != it.id());
        let mut best = None;
        for member in cx.view.ring_after(writer.id).filter(is_new) {
            let same_zone = zones.contains(&member.zone);
            let is_draining = member.standing != Standing::Active;
            let (is_slow, is_full) = (was_slow(cx, member.id()), full.contains(&member.id()));
            let is_far = cx.paths.has_detour(member.id(), cx.now.instant) && writer.id == cx.me.id;
            let is_sick = !member.is_well();
            let drawbacks =
                [is_slow, !stays(member), is_draining, is_far, is_sick, is_full, same_zone];
            // All of the above is in the member's row, and so is cheap even in a large cluster.
            if best.is_none_or(|(least, _)| drawbacks < least) && is_usable(member) {
                best = Some((drawbacks, member));
            }
        }
        let Some((_, best)) = best else { break };
        chosen.push(best.identity());
        zones.push(best.zone);
    }
    let as_seen = |it: &&Identity| [records::live(&it.name, it.id), cx.view.standing_entry(it.id)];
    let record = |it: &&Identity| ReplicaRecord { id: it.id, name: it.name.clone(), disk: it.disk };
    Choice {
        replicas: chosen.iter().map(record).collect(),
        expect: chosen[1..].iter().flat_map(as_seen).collect(),
    }
}

pub(super) fn score(cx: &Context, full: &[NodeId], replicas: &[ReplicaRecord]) -> Score {
    let members = replicas.iter().filter_map(|replica| cx.view.member(replica.id));
    let alive: Vec<_> = members.filter(|member| member.standing != Standing::Dead).collect();
    Score {
        alive: alive.len(),
        prompt: alive.iter().filter(|it| !was_slow(cx, it.id())).count(),
        staying: alive.iter().filter(|it| stays(it)).count(),
        active: alive.iter().filter(|it| it.standing == Standing::Active).count(),
        direct: alive.iter().filter(|it| !cx.paths.has_detour(it.id(), cx.now.instant)).count(),
        with_room: alive.iter().filter(|it| !full.contains(&it.id())).count(),
        zones: alive.iter().map(|it| &it.identity().zone).collect::<BTreeSet<_>>().len(),
    }
}

/// Nobody waits to switch off a node that only empties itself, so that may free one for which somebody does.
pub(super) fn stays(member: &Member) -> bool {
    member.standing == Standing::Active || member.health == Health::Emptying
}

/// Whether the node has lately been slow to store this node's log.
pub(super) fn was_slow(cx: &Context, node: NodeId) -> bool {
    cx.peers.has_failed(node, Cargo::Replica, cx.now.instant)
}
