//! What a forwarder knows of the nodes, from the directory and from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use super::routes::Routes;
use super::{host_of, listed, voters};
use crate::api::config::Identity;
use crate::api::door::{DoorId, Ownership};
use crate::api::tuning::doors::UNREACHED_AFTER;
use crate::cluster::front_record::FrontRecord;
use crate::cluster::view::View;
use crate::ids::NodeId;
use crate::peer::front::NodeReport;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Nodes {
    pub(super) view: View,
    reports: BTreeMap<NodeId, Box<NodeReport>>,
    /// Since when each node hasn't said that it hears this forwarder, while most have.
    silent_since: BTreeMap<NodeId, Instant>,
    pub(super) routes: Routes,
}

impl Nodes {
    /// Follows the view, in which these doors' records have changed.
    pub(super) fn follow(&mut self, doors: &[DoorId]) {
        self.reports.retain(|node, _| !self.view.is_dead(*node));
        self.routes.follow(&self.view, doors);
    }

    /// Returns whether the report changes where packets go, or who may send them.
    pub(super) fn hear(&mut self, me: NodeId, node: NodeId, report: Box<NodeReport>) -> bool {
        if report.lease_until.is_some() && !report.silent.contains(&me) {
            self.silent_since.remove(&node);
        }
        let mut is_news = false;
        for &ownership in &report.doors {
            is_news |= self.routes.announced(ownership, report.host);
        }
        self.reports.insert(node, report).is_none() || is_news
    }

    /// The same for another node's word that `owner` has announced a door.
    pub(super) fn hear_of(&mut self, owner: NodeId, ownership: Ownership) -> bool {
        let host = self.view.member(owner).and_then(|it| host_of(it.identity()));
        host.is_some_and(|host| self.routes.announced(ownership, host))
    }

    /// Without a lease the fault is likely its own, as after a freeze, so all silences begin anew.
    pub(super) fn note_silences(&mut self, now: Instant) {
        let has_lease = self.grant_a_lease(now);
        let since = |node| self.silent_since.get(&node).copied().filter(|_| has_lease);
        self.silent_since = self.listed().map(|it| (it.id, since(it.id).unwrap_or(now))).collect();
    }

    pub(super) fn unreached(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let long =
            self.silent_since.iter().filter(move |(_, at)| now.since(**at) >= UNREACHED_AFTER);
        long.map(|(node, _)| *node)
    }

    /// The live nodes that are behind a front.
    pub(super) fn listed(&self) -> impl Iterator<Item = &Identity> {
        listed(&self.view)
    }

    /// Those, and the nodes that have joined since this forwarder last saw the directory.
    pub(super) fn ids(&self) -> BTreeSet<NodeId> {
        self.listed().map(|it| it.id).chain(self.reports.keys().copied()).collect()
    }

    pub(super) fn hosts(&self) -> BTreeSet<Ipv4Addr> {
        self.listed().filter_map(host_of).chain(self.reports.values().map(|it| it.host)).collect()
    }

    pub(super) fn host(&self, node: NodeId) -> Option<Ipv4Addr> {
        self.listed().find(|it| it.id == node).and_then(host_of)
    }

    /// Whether no other forwarder can have removed this one. That takes most nodes' word that it is
    /// silent, and most have heard it within their lease. They say how many they are, since this view may be old.
    pub(super) fn grant_a_lease(&self, now: Instant) -> bool {
        let grants = self.reports.values().filter(|it| it.lease_until > Some(now.0));
        let votes = grants.clone().filter(|it| it.is_voter).count();
        grants.map(|it| it.voters).max().is_some_and(|voters| 2 * votes > voters || voters == 0)
    }

    /// Whether the cluster is known to have no node that a client could reach.
    pub(super) fn are_none(&self) -> bool {
        self.view.reachable && self.ids().is_empty()
    }

    /// Whether the node lives, and grants no lease.
    pub(super) fn misses(&self, node: NodeId, now: Instant) -> bool {
        self.silent_since.contains_key(&node)
            && self.reports.get(&node).is_none_or(|it| it.lease_until <= Some(now.0))
    }

    pub(super) fn have_lost(&self, forwarder: NodeId, is_half_enough: bool) -> bool {
        let agrees =
            |node: &NodeId| self.reports.get(node).is_some_and(|it| it.silent.contains(&forwarder));
        let votes = voters(&self.view).filter(agrees).count();
        votes > 0 && 2 * votes + usize::from(is_half_enough) > voters(&self.view).count()
    }

    /// A node in reach that doesn't yet send its replies to this record's holder.
    pub(super) fn one_behind(&self, record: &FrontRecord) -> Option<&Identity> {
        let mut reached = self.listed().filter(|node| !record.unreached.contains(&node.id));
        reached.find(|node| !self.reports.get(&node.id).is_some_and(|it| follows(it, record)))
    }

    /// The machines that do.
    pub(super) fn steered_hosts(&self, record: &FrontRecord) -> BTreeSet<Ipv4Addr> {
        self.reports.values().filter(|it| follows(it, record)).map(|it| it.host).collect()
    }
}

fn follows(report: &NodeReport, record: &FrontRecord) -> bool {
    report.is_steered && report.record.generation >= record.generation
}
