//! Keeps a large cluster from running with nodes that name no zone.
//!
//! Such nodes count as one zone, so any two of them may hold replicas of the same log. If they also
//! share a rack, its loss stops actors, and can lose acknowledged turns.

use decant_admin::LARGE_CLUSTER;
use decant_core::api::config::Identity;
use decant_directory::Directory;
use tokio::time::sleep;

use super::members::live_members;
use crate::{config::ConfigError, tuning::startup::LOOK_GAP};

pub(super) fn require_zone(directory: &Directory, me: &Identity) -> Result<(), ConfigError> {
    let others = || live_members(directory).filter(|it| it.name != me.name && it.zone.is_none());
    if me.zone.is_some() || others().count() + 1 < LARGE_CLUSTER {
        return Ok(());
    }
    let problem = format!(
        "a cluster of {LARGE_CLUSTER} nodes needs zones, so that no rack or site holds two replicas \
         of a log; name this node's, or give all nodes the same name if there is only one zone"
    );
    Err(ConfigError::key("zone", problem))
}

/// Nodes that start together all pass [`require_zone`] before any of them has joined. So each asks
/// again when it sees its own join, and with it all earlier ones.
pub(super) async fn require_zone_once_joined(
    directory: &Directory,
    me: &Identity,
) -> Result<(), ConfigError> {
    while me.zone.is_none() && !live_members(directory).any(|it| it.id == me.id) {
        sleep(LOOK_GAP).await;
    }
    require_zone(directory, me)
}
