//! Where each door's packets go, by the newest that the directory or a node has said.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use super::host_of;
use crate::api::door::{DoorId, Ownership};
use crate::api::front::Steering;
use crate::cluster::view::View;
use crate::ids::Generation;

/// Of two routes for a door, the greater is the newer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    generation: Generation,
    /// A moving door's packets go to its source, until its owner announces it.
    is_to_owner: bool,
    host: Ipv4Addr,
}

#[derive(Debug, Default)]
pub(super) struct Routes(BTreeMap<DoorId, Route>);

impl Routes {
    /// Follows the view, in which these doors' records have changed.
    pub(super) fn follow(&mut self, view: &View, doors: &[DoorId]) {
        for record in doors.iter().filter_map(|door| view.door(*door)) {
            let node = view.member(record.source.unwrap_or(record.owner));
            if let Some(host) = node.and_then(|it| host_of(it.identity())) {
                let (generation, is_to_owner) = (record.generation, record.source.is_none());
                self.learn(record.door, Route { generation, is_to_owner, host });
            }
        }
    }

    /// Notes that the door's owner at `host` has announced it. Returns whether that is news.
    pub(super) fn announced(
        &mut self,
        Ownership { door, generation }: Ownership,
        host: Ipv4Addr,
    ) -> bool {
        self.learn(door, Route { generation, is_to_owner: true, host })
    }

    fn learn(&mut self, door: DoorId, route: Route) -> bool {
        let is_newer = self.0.get(&door).is_none_or(|known| *known < route);
        if is_newer {
            self.0.insert(door, route);
        }
        is_newer
    }

    pub(super) fn owners(&self) -> BTreeMap<DoorId, Ipv4Addr> {
        self.0.iter().map(|(door, route)| (*door, route.host)).collect()
    }

    /// Whether a kernel that steers so no longer sends the door's packets to the source of this move.
    pub(super) fn has_moved(
        &self,
        Ownership { door, generation }: Ownership,
        applied: &Steering,
    ) -> bool {
        self.0.get(&door).is_some_and(|route| {
            (route.generation, route.is_to_owner) >= (generation, true)
                && applied.owners.get(&door) == Some(&route.host)
        })
    }
}
