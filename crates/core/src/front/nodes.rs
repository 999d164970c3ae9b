//! What a forwarder knows of the nodes, from the directory and from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use super::routes::Routes;
use super::{host_of, listed};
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
    /// silent, and most have heard it within their lease.
    pub(super) fn grant_a_lease(&self, now: Instant) -> bool {
        let has_heard = |node: &Identity, report: &NodeReport| {
            let lease = Duration::from_millis(node.terms.lease_ms);
            report.echo.is_some_and(|sent_at| now < Instant(sent_at) + lease)
        };
        self.most(has_heard) || (self.view.reachable && self.listed().next().is_none())
    }

    pub(super) fn have_lost(&self, forwarder: NodeId) -> bool {
        self.most(|_, report| report.silent.contains(&forwarder))
    }

    fn most(&self, agrees: impl Fn(&Identity, &NodeReport) -> bool) -> bool {
        let agrees =
            |node: &&Identity| self.reports.get(&node.id).is_some_and(|it| agrees(node, it));
        2 * self.listed().filter(agrees).count() > self.listed().count()
    }

    /// A node that doesn't yet send its replies to the holder of this generation.
    pub(super) fn one_behind(&self, generation: Generation) -> Option<&Identity> {
        let is_current = |it: &NodeReport| it.is_steered && it.record.generation >= generation;
        self.listed().find(|node| !self.reports.get(&node.id).is_some_and(|it| is_current(it)))
    }
}
