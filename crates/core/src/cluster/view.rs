//! The whole directory as of some recent moment, kept by the watch.
//!
//! It is always a state that the directory really had, but it may be old. So a node uses it to pick
//! targets and to see what has happened, but makes each decision with a conditional write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use decant_wire::Address;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;

use super::door_record::DoorRecord;
use super::front_record::FrontRecord;
pub(crate) use super::members::Member;
use super::members::{Members, Totals};
use super::pools::Pools;
use super::records::{self, MemberRecord, SegmentRecord, ShardRecord, StandingRecord};
use crate::api::access::Ban;

use crate::api::directory::{
    ABORT, BAN, Entry, FRONT, LAST_SALVAGE, LIVE, Position, QUARANTINE, Refresh, Txn, VERSION,
};
use crate::api::door::DoorId;
use crate::api::operator::{Health, Standing};
use crate::api::work::Quarantine;
use crate::ids::{ActorId, AddressKey, Generation, NodeId, Range};
use crate::version::Version;

/// What the shard records say about one node, summed up.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Holding {
    /// Records that name it as the owner.
    pub(crate) owned: usize,
    /// Records that name it as the source.
    pub(crate) lent: usize,
    /// Those that it owns, and that are of one group each.
    pub(crate) groups: usize,
    /// The part of all ids that it owns.
    pub(crate) share: f64,
}

/// What an update changed.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    pub(crate) shards: Vec<ShardRecord>,
    pub(crate) doors: Vec<DoorId>,
    pub(crate) joined: Vec<NodeId>,
    pub(crate) died: Vec<NodeId>,
    /// The subjects whose bans were written or lifted.
    pub(crate) bans: Vec<String>,
    /// The actors whose quarantines were.
    pub(crate) quarantines: Vec<Address>,
    pub(crate) aborts: Vec<Address>,
    pub(crate) is_snapshot: bool,
    /// Whether any node joined, died, changed its standing or its log, or was lost or found by the front.
    pub(crate) members: bool,
}

#[derive(Debug, Default)]
pub(crate) struct View {
    pub(crate) reachable: bool,
    pub(crate) position: Position,
    /// The last request for a fresh view that it has met.
    pub(crate) refreshed: Refresh,
    /// How many snapshots, and how many updates of any kind, it has had.
    pub(crate) snapshots: u64,
    pub(crate) updates: u64,
    /// Every key but those of shards and doors, as it is stored.
    values: FxHashMap<String, String>,
    standings: Arc<FxHashMap<NodeId, StandingRecord>>,
    members: Arc<Members>,
    pub(crate) totals: Totals,
    pub(crate) pools: Pools,
    /// For each node's name, the writers that have a replica there.
    writers: FxHashMap<String, BTreeSet<NodeId>>,
    shards: BTreeMap<ActorId, ShardRecord>,
    holdings: FxHashMap<NodeId, Holding>,
    doors: BTreeMap<DoorId, DoorRecord>,
    /// As the front's record has them.
    unreached: BTreeSet<NodeId>,
    address_key: AddressKey,
    /// It is absent until a node has joined.
    pub(crate) active_version: Option<Version>,
    /// Every node that was ever seen dead. Messages from these nodes are ignored.
    dead: Arc<BTreeSet<NodeId>>,
    /// Those of them whose records showed that they had begun no drain.
    crashed: Arc<BTreeSet<NodeId>>,
    /// The keys of the version, members, standings, shards and doors whose values this build can't read.
    unreadable: BTreeSet<String>,
}

impl View {
    /// What the hosts of node `me` need: the members, and the shards in these ranges. To copy all would
    /// take long in a large cluster.
    pub(crate) fn excerpt(&self, me: NodeId, ranges: impl Iterator<Item = Range>) -> Self {
        let within = |range: Range| {
            let below = self.shards.range(..=range.last).rev();
            below.take_while(move |(_, it)| it.range.last >= range.first)
        };
        let values =
            [LAST_SALVAGE, records::FOUNDED, &records::interrupted(me)].map(|key| self.entry(key));
        Self {
            reachable: self.reachable,
            values: values.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(),
            standings: self.standings.clone(),
            members: self.members.clone(),
            totals: self.totals,
            shards: ranges.flat_map(within).map(|(first, it)| (*first, *it)).collect(),
            address_key: self.address_key,
            active_version: self.active_version,
            dead: self.dead.clone(),
            crashed: self.crashed.clone(),
            ..Self::default()
        }
    }

    /// Replaces all that is known.
    pub(crate) fn load(&mut self, snapshot: Vec<(String, String)>) -> Changes {
        self.snapshots += 1;
        self.shards.clear();
        self.holdings.clear();
        self.doors.clear();
        self.unreadable.clear();
        let old = BTreeSet::from_iter(std::mem::take(&mut self.values).into_keys());
        let old = old.into_iter().map(|key| (key, None));
        let new = snapshot.into_iter().map(|(key, value)| (key, Some(value)));
        Changes { is_snapshot: true, ..self.apply(old.chain(new)) }
    }

    pub(crate) fn apply(&mut self, entries: impl IntoIterator<Item = Entry>) -> Changes {
        self.updates += 1;
        let mut changes = Changes::default();
        let (mut touched, mut rewritten) = (BTreeSet::new(), BTreeSet::new());
        for (key, value) in entries {
            if let Some(first) = key.strip_prefix(records::SHARD) {
                let Some(record) = self.read(&key, value.as_deref()) else { continue };
                first.parse().into_iter().for_each(|first| self.set_shard(first, record));
                changes.shards.extend(record);
                continue;
            }
            if key.starts_with(records::DOOR) {
                let Some(record) = self.read::<DoorRecord>(&key, value.as_deref()) else {
                    continue;
                };
                self.doors.extend(record.map(|record| (record.door, record)));
                changes.doors.extend(record.map(|record| record.door));
                continue;
            }
            let actor_after = |prefix| key.strip_prefix(prefix)?.parse::<Address>().ok();
            changes.quarantines.extend(actor_after(QUARANTINE));
            changes.aborts.extend(actor_after(ABORT));
            changes.bans.extend(key.strip_prefix(BAN).map(str::to_owned));
            if key == records::FOUNDED {
                self.address_key = parse(value.as_deref()).unwrap_or(self.address_key);
            }
            // One update may have both a node's death and the removal of the records that say how it ended.
            if key.starts_with(records::TOMBSTONE)
                && let Some((node, true)) = parse::<(NodeId, bool)>(value.as_deref())
            {
                Arc::make_mut(&mut self.crashed).insert(node);
            }
            if key == VERSION {
                self.active_version =
                    self.read(&key, value.as_deref()).unwrap_or(self.active_version);
            }
            if key == FRONT {
                let record = parse::<FrontRecord>(value.as_deref());
                let unreached = record.map(|it| it.unreached).unwrap_or_default();
                changes.members |= unreached != self.unreached;
                self.unreached = unreached;
            }
            let node_after = |prefix| key.strip_prefix(prefix)?.parse::<NodeId>().ok();
            rewritten.extend(node_after(records::MEMBER));
            touched.extend(node_after(records::STANDING));
            if key.starts_with(LIVE) {
                touched.extend(self.value::<NodeId>(&key));
            }
            match value {
                Some(value) => self.values.insert(key, value),
                None => self.values.remove(&key),
            };
        }
        for &id in touched.union(&rewritten) {
            let record = match rewritten.contains(&id) {
                true => self.read_member(id),
                false => self.member(id).map(|it| it.record.clone()),
            };
            if record.is_none() && self.has_unreadable_record(id) {
                continue;
            }
            self.refresh_member(id, record, &mut changes);
        }
        self.totals = self.members.totals();
        if changes.members {
            self.pools = Pools::of(self.members.all());
        }
        changes
    }

    /// The record that a key has now, if any. Returns `None` if it is unreadable. That is not the same as
    /// absent, so the caller keeps what it knew. Writes that expect the old value lose.
    fn read<T: DeserializeOwned>(&mut self, key: &str, value: Option<&str>) -> Option<Option<T>> {
        let record = value.map(serde_json::from_str).transpose().ok();
        match record {
            Some(_) => self.unreadable.remove(key),
            None => self.unreadable.insert(key.into()),
        };
        record
    }

    pub(crate) fn has_unreadable_record(&self, node: NodeId) -> bool {
        !self.unreadable.is_empty() && self.unreadable.contains(&records::member_key(node))
    }

    pub(crate) fn problem(&self) -> Option<String> {
        self.unreadable.first().map(|key| {
            format!(
                "it can't read the directory's key {key}, and goes by its last value; put that back"
            )
        })
    }

    /// Reads a member's record that has changed, and notes who keeps its log now.
    fn read_member(&mut self, id: NodeId) -> Option<Arc<MemberRecord>> {
        let (key, value) = self.entry(&records::member_key(id));
        let Some(record) = self.read::<MemberRecord>(&key, value.as_deref()) else {
            return self.member(id).map(|it| it.record.clone());
        };
        let old = self.members.get(id);
        for name in old.iter().flat_map(|it| replica_nodes(&it.record)) {
            if self.writers.get_mut(name).is_some_and(|it| it.remove(&id) && it.is_empty()) {
                self.writers.remove(name);
            }
        }
        for name in record.iter().flat_map(replica_nodes) {
            self.writers.entry(name.into()).or_default().insert(id);
        }
        record.map(Arc::new)
    }

    fn refresh_member(
        &mut self,
        id: NodeId,
        record: Option<Arc<MemberRecord>>,
        changes: &mut Changes,
    ) {
        let known = self.member(id).is_some();
        changes.members = true;
        let (key, value) = self.entry(&records::standing(id, None).0);
        match self.read(&key, value.as_deref()) {
            Some(Some(standing)) => Arc::make_mut(&mut self.standings).insert(id, standing),
            Some(None) => Arc::make_mut(&mut self.standings).remove(&id),
            None => None,
        };
        let alive = record.as_ref().is_some_and(|it| self.live_id(&it.identity.name) == Some(id));
        if !alive && Arc::make_mut(&mut self.dead).insert(id) {
            changes.died.push(id);
            let last = self.standing_record(id).map(|it| it.standing);
            if record.is_some() && !matches!(last, Some(Standing::Draining | Standing::Drained)) {
                Arc::make_mut(&mut self.crashed).insert(id);
            }
        } else if alive && !known {
            changes.joined.push(id);
        }
        let standing = match self.standing_record(id) {
            _ if self.dead.contains(&id) => Standing::Dead,
            Some(record) => record.standing,
            None => Standing::Active,
        };
        let health =
            self.standing_record(id).filter(|_| alive).map_or(Health::Well, |it| it.health);
        match record {
            Some(record) => Arc::make_mut(&mut self.members).set(record, standing, health),
            None => Arc::make_mut(&mut self.members).remove(id),
        }
    }

    fn set_shard(&mut self, first: ActorId, record: Option<ShardRecord>) {
        if let Some(old) = self.shards.remove(&first) {
            self.count(&old, -1);
        }
        if let Some(new) = record {
            self.count(&new, 1);
            self.shards.insert(first, new);
        }
    }

    fn count(&mut self, shard: &ShardRecord, sign: isize) {
        let owner = self.holdings.entry(shard.owner).or_default();
        owner.owned = owner.owned.saturating_add_signed(sign);
        owner.groups =
            owner.groups.saturating_add_signed(sign * isize::from(shard.range.is_one_group()));
        owner.share += shard.range.share() * sign as f64;
        if let Some(source) = shard.source {
            let source = self.holdings.entry(source).or_default();
            source.lent = source.lent.saturating_add_signed(sign);
        }
        for node in [shard.owner].into_iter().chain(shard.source) {
            if self.holdings.get(&node).is_some_and(|it| it.owned + it.lent == 0) {
                self.holdings.remove(&node);
            }
        }
    }

    /// The value of any key but a shard's or a door's.
    pub(crate) fn value<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        parse(self.values.get(key).map(String::as_str))
    }

    /// Such a key as it is now, for a write that expects it to be unchanged.
    pub(crate) fn entry(&self, key: &str) -> Entry {
        (key.into(), self.values.get(key).cloned())
    }

    /// Whether it has all that the directory had when this was asked for.
    pub(crate) fn is_refreshed(&self, request: Refresh) -> bool {
        self.refreshed >= request
    }

    pub(crate) fn is_founded(&self) -> bool {
        self.values.contains_key(records::FOUNDED)
    }

    /// What this node may write. The cluster may be further.
    pub(crate) fn version(&self) -> Version {
        self.active_version.unwrap_or(Version::OLDEST)
    }

    pub(crate) fn address_key(&self) -> AddressKey {
        self.address_key
    }

    pub(crate) fn id_of(&self, actor: &Address) -> ActorId {
        self.address_key.id_of(actor)
    }

    pub(crate) fn live_id(&self, name: &str) -> Option<NodeId> {
        self.value(&format!("{LIVE}{name}"))
    }

    /// A node's standing as it is stored, with any fields of a later release, for a write that expects it.
    pub(crate) fn standing_entry(&self, node: NodeId) -> Entry {
        let (key, value) = self.entry(&records::standing(node, None).0);
        let value = value.filter(|_| !self.unreadable.contains(&key));
        (key, value)
    }

    pub(crate) fn standing_record(&self, node: NodeId) -> Option<StandingRecord> {
        self.standings.get(&node).copied()
    }

    /// What [`records::interrupted`] has for this source.
    pub(crate) fn interrupted(&self, source: NodeId) -> Vec<(Range, Generation)> {
        self.value(&records::interrupted(source)).unwrap_or_default()
    }

    /// Has a write that hands a shard `back` also say that its target may have run it.
    pub(crate) fn interrupt(&self, mut txn: Txn, back: ShardRecord) -> Txn {
        let (key, mut all) = (records::interrupted(back.owner), self.interrupted(back.owner));
        all.push((back.range, back.generation));
        txn.expect.push(self.entry(&key));
        txn.write.push(records::entry(key, &all));
        txn
    }

    /// Whether a salvage has handed a shard back under this record. One write says both.
    pub(crate) fn is_interrupted(&self, record: ShardRecord) -> bool {
        self.interrupted(record.owner).contains(&(record.range, record.generation))
    }

    pub(crate) fn crashed(&self) -> &BTreeSet<NodeId> {
        &self.crashed
    }

    /// Whether `node` is in the zone of neither of these `ends`.
    pub(crate) fn is_in_a_third_zone(&self, node: NodeId, ends: [NodeId; 2]) -> bool {
        let zone = |node| self.member(node).and_then(|it| it.identity().zone.as_ref());
        !ends.map(zone).contains(&zone(node))
    }

    pub(crate) fn is_dead(&self, node: NodeId) -> bool {
        self.dead.contains(&node)
    }

    pub(crate) fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(node)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.all().iter()
    }

    /// The members that it doesn't know to be dead.
    pub(crate) fn living(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|it| it.standing != Standing::Dead).map(Member::id)
    }

    pub(crate) fn member_count(&self) -> usize {
        self.members.all().len()
    }

    /// The nodes that take actors.
    pub(crate) fn active(&self) -> impl Iterator<Item = &Member> {
        self.members().filter(|member| member.takes_actors())
    }

    /// The other members in the order of their ids, beginning after `node` and wrapping around.
    pub(crate) fn ring_after(&self, node: NodeId) -> impl DoubleEndedIterator<Item = &Member> {
        let (before, after) = self.members.around(node);
        after.iter().chain(before)
    }

    /// The writer of each segment that has a replica on the node with this name, even if that node
    /// has restarted since.
    pub(crate) fn writers_kept_by(&self, name: &str) -> impl Iterator<Item = &Member> {
        let is_kept = move |it: &&SegmentRecord| it.replicas.iter().any(|it| it.name == name);
        let writers = self.writers.get(name).into_iter().flatten().flat_map(|it| self.member(*it));
        writers.flat_map(move |it| it.record.segments.iter().filter(is_kept).map(move |_| it))
    }

    /// A node's name, or its id if it is no longer listed.
    pub(crate) fn name(&self, node: NodeId) -> String {
        self.member(node).map_or_else(|| node.to_string(), |it| it.identity().name.clone())
    }

    pub(crate) fn holding(&self, node: NodeId) -> Holding {
        self.holdings.get(&node).copied().unwrap_or_default()
    }

    /// Whether any shard still counts on this node, as its owner or its source.
    pub(crate) fn names(&self, node: NodeId) -> bool {
        self.holdings.contains_key(&node)
    }

    pub(crate) fn shard(&self, actor: ActorId) -> Option<ShardRecord> {
        let (_, record) = self.shards.range(..=actor).next_back()?;
        record.range.contains(actor).then_some(*record)
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = &ShardRecord> {
        self.shards.values()
    }

    pub(crate) fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub(crate) fn door(&self, door: DoorId) -> Option<DoorRecord> {
        self.doors.get(&door).copied()
    }

    pub(crate) fn doors(&self) -> impl Iterator<Item = &DoorRecord> {
        self.doors.values()
    }

    /// Whether the holder of the front has found that it can't send clients to this node.
    pub(crate) fn is_cut_from_front(&self, node: NodeId) -> bool {
        self.unreached.contains(&node)
    }

    pub(crate) fn dead(&self) -> &BTreeSet<NodeId> {
        &self.dead
    }

    /// The subject's ban, which may have ended.
    /// The subjects that have a ban, be it over or not.
    pub(crate) fn subjects_of_bans(&self) -> BTreeSet<String> {
        self.values.keys().filter_map(|key| Some(key.strip_prefix(BAN)?.into())).collect()
    }

    pub(crate) fn ban(&self, subject: &str) -> Option<Ban> {
        self.value(&format!("{BAN}{subject}"))
    }

    pub(crate) fn quarantine(&self, actor: &Address) -> Option<Quarantine> {
        self.value(&format!("{QUARANTINE}{actor}"))
    }
}

/// The names of the nodes that keep a replica of this log.
fn replica_nodes(record: &MemberRecord) -> impl Iterator<Item = &str> {
    record.segments.iter().flat_map(|segment| &segment.replicas).map(|it| it.name.as_str())
}

fn parse<T: DeserializeOwned>(value: Option<&str>) -> Option<T> {
    serde_json::from_str(value?).ok()
}
