//! What a forwarder knows of the nodes, from the directory and from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use super::host_of;
use crate::api::config::Identity;
use crate::api::door::{DoorId, Ownership};
use crate::api::operator::Standing;
use crate::cluster::view::View;
use crate::ids::{Generation, NodeId};
use crate::peer::front::NodeReport;
use crate::time::Instant;

/// Of two routes for a door, the greater is the newer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    generation: Generation,
    /// A moving door's packets go to its source, until its owner announces it.
    is_to_owner: bool,
    host: Ipv4Addr,
}

#[derive(Debug, Default)]
pub(super) struct Nodes {
    pub(super) view: View,
    reports: BTreeMap<NodeId, Box<NodeReport>>,
    routes: BTreeMap<DoorId, Route>,
}

impl Nodes {
    /// Follows the view, in which these doors' records have changed.
    pub(super) fn follow(&mut self, doors: &[DoorId]) {
        self.reports.retain(|node, _| !self.view.is_dead(*node));
        for &door in doors {
            let Some(record) = self.view.door(door) else { continue };
            let node = self.view.member(record.source.unwrap_or(record.owner));
            if let Some(host) = node.and_then(|it| host_of(it.identity())) {
                let (generation, is_to_owner) = (record.generation, record.source.is_none());
                self.learn(door, Route { generation, is_to_owner, host });
            }
        }
    }

    /// Returns whether the report changes where packets go, or who may send them.
    pub(super) fn hear(&mut self, node: NodeId, report: Box<NodeReport>) -> bool {
        let mut is_news = false;
        for &Ownership { door, generation } in &report.doors {
            is_news |= self.learn(door, Route { generation, is_to_owner: true, host: report.host });
        }
        self.reports.insert(node, report).is_none() || is_news
    }

    fn learn(&mut self, door: DoorId, route: Route) -> bool {
        let is_newer = self.routes.get(&door).is_none_or(|known| *known < route);
        if is_newer {
            self.routes.insert(door, route);
        }
        is_newer
    }

    pub(super) fn owners(&self) -> BTreeMap<DoorId, Ipv4Addr> {
        self.routes.iter().map(|(door, route)| (*door, route.host)).collect()
    }

    /// Where the door's packets must go, if that is no longer to the source of this move.
    pub(super) fn host_after(&self, Ownership { door, generation }: Ownership) -> Option<Ipv4Addr> {
        let route = self.routes.get(&door)?;
        ((route.generation, route.is_to_owner) >= (generation, true)).then_some(route.host)
    }

    /// The live nodes that are behind a front.
    pub(super) fn listed(&self) -> impl Iterator<Item = &Identity> {
        let live = self.view.members().filter(|it| it.standing != Standing::Dead);
        live.map(|it| it.identity()).filter(|it| it.terms.front.is_some())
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
