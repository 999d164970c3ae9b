//! Backups, as `decant backup` and the driver see them. The `backup` module says how they work.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::dumps::{Page, Wanted};
use super::errors::BackupError;
use super::orders::OrderId;
use crate::ids::{AddressKey, Generation, NodeId, Range};
use crate::range_map::RangeMap;
use crate::time::WallTime;

/// What `decant backup` tells a node. Each order may be repeated, and gets a [`BackupStatus`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum BackupOrder {
    /// Changes nothing.
    Look,
    /// Take the cut with this number, which is above every node's last.
    Cut(CutNumber),
    /// Write the actors in `ranges`, as they were at the cut, to `url`. A node that doesn't get
    /// this order again for some seconds gives the backup up.
    Write { number: CutNumber, url: String, ranges: Vec<Range> },
    /// Give the page after the `taken` ones of the wanted actors in `ranges`. This order must be repeated too.
    Export { number: CutNumber, wanted: Wanted, ranges: Vec<Range>, taken: u64 },
    /// Forget this cut.
    End(CutNumber),
}

/// Counts the cuts of a cluster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutNumber(pub u32);

/// How far a node is with its part of a backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The run of the node that answers.
    pub node: NodeId,
    /// Its last cut.
    pub number: CutNumber,
    /// The order that has asked for that first. No other may read it or end it.
    pub owner: Option<OrderId>,
    /// What has become of that.
    pub step: BackupStep,
}

/// See [`BackupStatus`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupStep {
    /// It has forgotten the cut.
    Idle,
    /// It waits to be told what to write.
    Cut(Cut),
    /// It has written this many actors so far.
    Writing(u64),
    /// It exports. This is the page that the order has asked for, if that is ready.
    Exporting(Option<Page>),
    /// It is done.
    Written(Part),
    /// It has given up, for this reason.
    Failed(String),
}

/// What a node had at its cut.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// When that was, by its clock.
    pub time: WallTime,
    /// The same by the cluster's clock.
    #[serde(default)]
    pub cluster_time: WallTime,
    /// See [`Manifest::clock_steps`].
    #[serde(default)]
    pub clock_steps: std::time::Duration,
    /// The nodes that it knew of, apart from those that were drained. A dead one counts until it is recovered,
    /// since it may have run a shard that its source still holds.
    pub members: BTreeSet<NodeId>,
    /// The shards that its log had committed.
    pub shards: Vec<(Range, Generation)>,
    /// The shards that it once had, each with the last generation at which it did.
    pub departed: Vec<(Range, Generation)>,
    /// See [`Manifest::address_key`].
    pub address_key: AddressKey,
    /// See [`Manifest::format`]. Only a node knows it, since the command may be of another release.
    pub format: u32,
}

/// Decides which node writes which actors: the one that had them at the highest generation.
///
/// It fails if the cuts may miss an actor's last turns. That takes a change of the members, or a
/// whole move, between two nodes' cuts.
pub fn divide(cuts: &BTreeMap<NodeId, Cut>) -> Result<BTreeMap<NodeId, Vec<Range>>, BackupError> {
    if cuts.values().any(|cut| !cut.members.iter().eq(cuts.keys())) {
        return Err(BackupError::MembersChanged);
    }
    // With such a node's key for addresses, a restored cluster would find none of its actors.
    if cuts.values().any(|cut| cut.address_key == AddressKey::default()) {
        return Err(BackupError::NotFounded);
    }
    let mut claims = Vec::new();
    for (&node, cut) in cuts {
        claims.extend(cut.shards.iter().map(|&(range, it)| (it, Some(node), range)));
        claims.extend(cut.departed.iter().map(|&(range, it)| (it, None, range)));
    }
    claims.sort_by_key(|&(generation, node, _)| (generation, node));
    let mut writers = RangeMap::default();
    writers.insert(Range::ALL, None);
    claims.into_iter().for_each(|(_, node, range)| writers.insert(range, node));
    let mut ranges: BTreeMap<_, _> = cuts.keys().map(|&node| (node, Vec::new())).collect();
    for (range, node) in writers.iter() {
        let node = node.ok_or(BackupError::ShardInBetween)?;
        ranges.entry(node).or_default().push(range);
    }
    Ok(ranges)
}

/// What one node has written.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Its objects' keys are this and a number. The first, number 0, is its index.
    pub prefix: String,
    /// How many objects it has.
    pub objects: u32,
    /// Their size.
    pub bytes: u64,
    /// The [`checksum`] of each, by its number.
    pub checksums: Vec<u64>,
    /// How many actors are in them, without the ended ones.
    pub actors: u64,
    /// Some of the actors whose entries could not be applied, each with the reason. They are
    /// kept as they were, and will be halted after a restore too.
    pub halted: Vec<String>,
    /// How many more such actors there are.
    #[serde(default)]
    pub more_halted: u64,
}

impl Part {
    /// The keys that its objects have in the store of a restored cluster, the index first.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        (0..self.objects).map(|number| format!("{}{number}", self.prefix))
    }
}

/// Of one object of a backup, which is given in pieces.
pub fn checksum<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut checksum = Xxh3::new();
    pieces.into_iter().for_each(|piece| checksum.update(piece));
    checksum.digest()
}

/// Describes a backup. It is written last, so a backup that has one is complete.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster's [`Version`](crate::version::Version), which no object in it is beyond.
    pub format: u32,
    /// When the first node took its cut. The backup has every turn that was acknowledged before.
    pub time: WallTime,
    /// What the cluster's clock had reached by the last cut. It is 1970 in the backups of earlier versions.
    #[serde(default)]
    pub cluster_time: WallTime,
    /// The sum of that clock's large steps, which the receipts of calls leave out.
    #[serde(default)]
    pub clock_steps: std::time::Duration,
    /// The newest version of the game that ran. An older one may not read its states.
    pub game_version: u32,
    /// The cluster's key for hashing addresses, which a restored cluster keeps.
    pub address_key: AddressKey,
    /// The highest generation of any shard.
    pub generation: Generation,
    /// One for each node that had actors.
    pub parts: Vec<Part>,
    /// The directory's entries for banned subjects. The node that writes the manifest adds them.
    pub bans: Vec<(String, String)>,
    /// The directory's entries for the shapes of the game's states and messages, added likewise.
    pub schemas: Vec<(String, String)>,
}

/// An object for the driver to store in a backup. It answers with
/// [`Event::Exported`](crate::driver::Event::Exported).
#[derive(Debug)]
pub struct Export {
    /// Names the backup in the answer.
    pub number: CutNumber,
    /// Where the backup is.
    pub url: String,
    /// One of [`Part::keys`].
    pub key: String,
    /// The object's bytes.
    pub parts: Vec<Bytes>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::ActorId;

    const LOW: Range = Range { first: ActorId(0), last: ActorId(9) };
    const HIGH: Range = Range { first: ActorId(10), ..Range::ALL };

    type Held<'a> = &'a [(Range, u64)];

    fn cuts(nodes: &[(Held, Held)]) -> BTreeMap<NodeId, Cut> {
        let members: BTreeSet<_> = (0..nodes.len() as u64).map(NodeId).collect();
        let list = |held: Held| held.iter().map(|&(range, it)| (range, Generation(it))).collect();
        let cut = |&(shards, departed): &(Held, Held)| Cut {
            members: members.clone(),
            shards: list(shards),
            departed: list(departed),
            address_key: AddressKey(1),
            ..Cut::default()
        };
        members.iter().copied().zip(nodes.iter().map(cut)).collect()
    }

    #[test]
    fn a_shard_at_both_ends_of_a_move_is_written_by_its_target() {
        let ranges = divide(&cuts(&[(&[(Range::ALL, 1)], &[]), (&[(LOW, 3)], &[])])).unwrap();
        assert!(ranges.into_values().eq([[HIGH], [LOW]]));
    }

    #[test]
    fn an_old_copy_does_not_stand_in_for_a_shard_that_has_moved_on() {
        let (stale, between) = ([(Range::ALL, 1)], [(LOW, 3)]);
        assert!(divide(&cuts(&[(&stale, &[]), (&[], &between), (&[], &[])])).is_err());
        assert!(divide(&cuts(&[(&stale, &[]), (&[], &between), (&[(LOW, 5)], &[])])).is_ok());
    }

    #[test]
    fn a_node_that_has_no_key_for_addresses_yet_fails_the_cut() {
        let mut cuts = cuts(&[(&[(Range::ALL, 1)], &[]), (&[], &[])]);
        assert!(divide(&cuts).is_ok());
        cuts.entry(NodeId(1)).and_modify(|cut| cut.address_key = AddressKey::default());
        assert!(divide(&cuts).is_err());
    }

    #[test]
    fn a_range_that_nobody_had_fails_the_cut_and_so_does_a_node_that_was_not_asked() {
        assert!(divide(&cuts(&[(&[(HIGH, 1)], &[])])).is_err());
        let mut cuts = cuts(&[(&[(Range::ALL, 1)], &[])]);
        cuts.values_mut().for_each(|cut| _ = cut.members.insert(NodeId(7)));
        assert!(divide(&cuts).is_err());
    }
}
