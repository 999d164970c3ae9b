//! Choosing the replicas of a segment.

use std::collections::BTreeSet;

use super::seating;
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
/// replicas.
pub(super) fn best(cx: &Context, writer: &Identity, fits: impl Fn(&Member) -> bool) -> Choice {
    // A node that has saved its actors stays only for those that stop with it.
    let stops = StopRecord::of(&cx.view, writer.id).is_some();
    let usable = |it: &&Member| {
        matches!(it.standing, Standing::Active | Standing::Draining)
            && fits(it)
            && (stops || !StopRecord::is_saved(&cx.view, it.id()))
    };
    let full = seating::full_nodes(&cx.view, writer.id, cx.config.replicas);
    let mut chosen = vec![writer];
    while chosen.len() < cx.config.replicas {
        let is_new = |it: &&Member| chosen.iter().all(|other| other.id != it.id());
        let candidates = || cx.view.ring_after(writer.id).filter(usable).filter(is_new);
        let drawbacks = |member: &&Member| {
            let same_zone = chosen.iter().any(|other| other.zone == member.identity().zone);
            let is_draining = member.standing != Standing::Active;
            let (is_slow, is_full) = (was_slow(cx, member.id()), full.contains(&member.id()));
            let is_far = cx.paths.has_detour(member.id(), cx.now.instant) && writer.id == cx.me.id;
            (is_slow, !stays(member), is_draining, is_far, !member.is_well(), is_full, same_zone)
        };
        // One without drawbacks is seldom far, so a large cluster needn't be searched.
        let flawless = candidates().find(|it| drawbacks(it) == Default::default());
        let Some(best) = flawless.or_else(|| candidates().min_by_key(drawbacks)) else { break };
        chosen.push(best.identity());
    }
    let as_seen = |it: &&Identity| [records::live(&it.name, it.id), cx.view.standing_entry(it.id)];
    let record = |it: &&Identity| ReplicaRecord { id: it.id, name: it.name.clone(), disk: it.disk };
    Choice {
        replicas: chosen.iter().map(record).collect(),
        expect: chosen[1..].iter().flat_map(as_seen).collect(),
    }
}

pub(super) fn score(cx: &Context, replicas: &[ReplicaRecord]) -> Score {
    let members = replicas.iter().filter_map(|replica| cx.view.member(replica.id));
    let alive: Vec<_> = members.filter(|member| member.standing != Standing::Dead).collect();
    let full = seating::full_nodes(&cx.view, cx.me.id, cx.config.replicas);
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
