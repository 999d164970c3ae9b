//! Whether this node's release of the game can read the cluster's states.
//!
//! An actor whose state a node can't read only waits there, so this check guards no data. It stops
//! a rollback that would halt actors at its first node, while they still run.

use std::{collections::BTreeSet, fs, path::Path};

use decant_core::{
    api::{config::Identity, directory::SHARD},
    ids::NodeId,
};
use decant_directory::Directory;
use serde::Deserialize;

use super::members;
use crate::config::ConfigError;

/// Holds the identity of the last run that joined from this data folder.
const NOTE_FILE: &str = "last-identity.json";

pub(super) fn require_readable_states(
    directory: &Directory,
    me: &Identity,
    data_dir: &Path,
) -> Result<(), ConfigError> {
    let owners = owners(directory);
    let has_company = owners.iter().any(|it| me.can_follow(it));
    // What a dead node or this one's last run has saved will wait whether this node joins or not.
    let living: BTreeSet<_> = members::live_members(directory).map(|it| it.id).collect();
    let matters = |it: &&Identity| !has_company || (it.name != me.name && living.contains(&it.id));
    let mut unreadable =
        owners.iter().filter(matters).filter_map(|it| Some((it, me.unreadable_kind(it)?)));
    let Some((owner, kind)) = unreadable.next() else { return Ok(()) };
    let last = fs::read(data_dir.join(NOTE_FILE)).ok();
    let last = last.and_then(|text| serde_json::from_slice::<Identity>(&text).ok());
    let is_needed = match last {
        // A restart is no rollback, and the cluster may need the logs on this disk.
        Some(last) => me.can_follow(&last),
        // A new machine may join a roll forward that has yet to end.
        None => has_company,
    };
    if is_needed {
        return Ok(());
    }
    let (name, theirs, mine) = (&owner.name, owner.game_version, me.game_version);
    let change = match me.kinds.get(kind) {
        Some(known) => {
            let saved = owner.kinds[kind];
            format!(
                "saves a {kind} at state version {saved}, and this one reads only up to {known}"
            )
        }
        None => format!("has actors of kind {kind}, which this one lacks"),
    };
    Err(ConfigError::Release(format!(
        "version {mine} of the game can't take over from version {theirs}: the release on {name} \
         {change}. Start version {theirs}, or release the old handlers with the new states under a \
         higher version. To go back though such actors will stop until version {theirs} returns, \
         set `allow_rollback = true`"
    )))
}

/// Notes that this release has joined. Without the note, the next run counts as a new machine.
pub(super) fn note(me: &Identity, data_dir: &Path) {
    let text = serde_json::to_vec(me).expect("an identity is plain data");
    if let Err(why) = fs::write(data_dir.join(NOTE_FILE), text) {
        tracing::warn!(%why, "can't write {NOTE_FILE} in the data folder");
    }
}

/// The nodes that own shards, dead or alive.
pub(super) fn owners(directory: &Directory) -> Vec<Identity> {
    #[derive(Deserialize)]
    struct Shard {
        owner: NodeId,
    }
    let shards = directory.entries(SHARD).into_iter();
    let shards = shards.filter_map(|(_, text)| serde_json::from_str::<Shard>(&text).ok());
    let owners: BTreeSet<_> = shards.map(|shard| shard.owner).collect();
    owners.into_iter().filter_map(|node| members::identity(directory, node)).collect()
}
