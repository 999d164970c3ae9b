//! What a forwarder knows of the nodes, from the directory and from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use super::routes::Routes;
use super::{host_of, listed, voters};
use crate::api::config::Identity;
use crate::api::door::DoorId;
use crate::cluster::view::View;
use crate::ids::{Generation, NodeId};
use crate::peer::front::NodeReport;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Nodes {
    pub(super) view: View,
    reports: BTreeMap<NodeId, Box<NodeReport>>,
    pub(super) routes: Routes,
}

impl Nodes {
    /// Follows the view, in which these doors' records have changed.
    pub(super) fn follow(&mut self, doors: &[DoorId]) {
        self.reports.retain(|node, _| !self.view.is_dead(*node));
        self.routes.follow(&self.view, doors);
    }

    /// Returns whether the report changes where packets go, or who may send them.
    pub(super) fn hear(&mut self, node: NodeId, report: Box<NodeReport>) -> bool {
        let mut is_news = false;
        for &ownership in &report.doors {
            is_news |= self.routes.announced(ownership, report.host);
        }
        self.reports.insert(node, report).is_none() || is_news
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

    pub(super) fn have_lost(&self, forwarder: NodeId) -> bool {
        let agrees =
            |node: &NodeId| self.reports.get(node).is_some_and(|it| it.silent.contains(&forwarder));
        2 * voters(&self.view).filter(agrees).count() > voters(&self.view).count()
    }

    /// A node that doesn't yet send its replies to the holder of this generation.
    pub(super) fn one_behind(&self, generation: Generation) -> Option<&Identity> {
        let is_current = |it: &NodeReport| it.is_steered && it.record.generation >= generation;
        self.listed().find(|node| !self.reports.get(&node.id).is_some_and(|it| is_current(it)))
    }
}
