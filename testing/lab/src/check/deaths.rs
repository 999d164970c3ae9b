//! Which nodes died, and which of those deaths nothing that the lab did can explain.

use std::collections::HashMap;

use decant_core::ids::NodeId;
use serde::{Deserialize, Serialize};

use super::breaks::AFTERMATH;
use crate::clock::Time;

/// A time in which a node was killed, paused, cut off or switched off.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Harm {
    pub(crate) node: u32,
    pub(crate) from: Time,
    pub(crate) until: Time,
}

/// A node draws a new id whenever it starts, and it starts again when it learns that it was given
/// up. So a new id under an old name shows a death.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Incarnations {
    /// The id of each node, and when it was last seen with it.
    living: HashMap<u32, (NodeId, Time)>,
    deaths: Vec<Death>,
}

/// All that is known is that it happened between these two times.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Death {
    pub(crate) node: u32,
    last_seen: Time,
    pub(crate) noticed: Time,
}

impl Incarnations {
    /// The node was asked at `asked`, and has answered with this id by `now`.
    pub(crate) fn see(&mut self, node: u32, id: NodeId, asked: Time, now: Time) {
        match self.living.get(&node) {
            // A slow answer must not bring an earlier id back.
            Some((_, last_seen)) if asked < *last_seen => return,
            Some((known, _)) if *known != id => self.give_up(node, now),
            _ => {}
        }
        self.living.insert(node, (id, asked));
    }

    /// The node says that it has restarted itself. If the lab has never seen it before, it died
    /// while the cluster was starting.
    pub(crate) fn see_restarted(&mut self, node: u32, noticed: Time) {
        if !self.living.contains_key(&node) && self.deaths.iter().all(|death| death.node != node) {
            self.deaths.push(Death { node, last_seen: Time(0), noticed });
        }
    }

    /// The cluster has given this node up, whether or not the node knows it.
    pub(crate) fn give_up(&mut self, node: u32, noticed: Time) {
        let death =
            self.living.remove(&node).map(|(_, last_seen)| Death { node, last_seen, noticed });
        self.deaths.extend(death);
    }

    pub(crate) fn false_deaths(&self, harms: &[Harm]) -> Vec<Death> {
        let explains = |harm: &Harm, death: &Death| {
            harm.node == death.node
                && harm.from <= death.noticed
                && death.last_seen <= harm.until + AFTERMATH
        };
        let deaths = self.deaths.iter().copied();
        deaths.filter(|death| !harms.iter().any(|harm| explains(harm, death))).collect()
    }
}
