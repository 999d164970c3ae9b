//! The members in a view.
//!
//! Every node of a large cluster passes all members many times a second while the cluster changes. So they
//! are small rows in one array, and what such a pass needs is in the row.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::records::MemberRecord;
use crate::api::config::Identity;
use crate::api::operator::{Health, Standing};
use crate::ids::NodeId;

/// A node that the directory lists.
#[derive(Debug, Clone)]
pub(crate) struct Member {
    pub(crate) record: Arc<MemberRecord>,
    pub(crate) standing: Standing,
    pub(crate) health: Health,
    // The rest is copied from the record.
    id: NodeId,
    has_log: bool,
    pub(crate) is_canary: bool,
    pub(super) prefers_pools: bool,
    pub(crate) takes_doors: bool,
    pub(crate) cores: u32,
    pub(crate) zone: ZoneId,
}

/// Stands for a zone's name, within one view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ZoneId(u32);

impl Member {
    pub(crate) fn identity(&self) -> &Identity {
        &self.record.identity
    }

    pub(crate) fn id(&self) -> NodeId {
        self.id
    }

    /// Whether it is alive and has a log, which shows that it has reached its peers.
    pub(crate) fn is_working(&self) -> bool {
        self.standing != Standing::Dead && self.has_log
    }

    /// The other nodes that keep the newest segment of its log.
    pub(crate) fn replica_nodes(&self) -> impl Iterator<Item = NodeId> {
        let replicas = self.record.segments.last().into_iter().flat_map(|it| &it.replicas);
        replicas.map(|it| it.id).filter(|it| *it != self.id)
    }

    pub(crate) fn is_well(&self) -> bool {
        self.health == Health::Well
    }

    pub(crate) fn takes_actors(&self) -> bool {
        self.is_working() && self.standing == Standing::Active
    }
}

/// What the member records say about all nodes, summed up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub(crate) living: usize,
    /// How many take actors.
    pub(crate) active: usize,
    /// How many hosts those have together.
    pub(crate) hosts: usize,
    /// All the living members' ids in one. They are random, so it tells two sets apart.
    pub(crate) checksum: u64,
    /// The same of those that take actors.
    pub(crate) checksum_of_active: u64,
    pub(crate) longest_session_timeout_ms: u64,
    /// How many drain by order. A node that has emptied itself stays listed as draining, and doesn't count.
    pub(crate) draining: usize,
    pub(crate) sick: usize,
    /// The newest version of the game on a node that takes actors.
    pub(crate) newest_version: u32,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Members {
    /// In the order of their ids.
    rows: Vec<Member>,
    zones: BTreeMap<Option<String>, ZoneId>,
    totals: Totals,
    /// How many members have each session timeout, and how many active ones each version of the game.
    timeouts: BTreeMap<u64, usize>,
    versions: BTreeMap<u32, usize>,
}

impl Members {
    pub(super) fn all(&self) -> &[Member] {
        &self.rows
    }

    pub(super) fn totals(&self) -> Totals {
        self.totals
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&Member> {
        self.find(node).ok().map(|place| &self.rows[place])
    }

    /// Those with lower ids than `node`, and those with higher ones.
    pub(super) fn around(&self, node: NodeId) -> (&[Member], &[Member]) {
        match self.find(node) {
            Ok(place) => (&self.rows[..place], &self.rows[place + 1..]),
            Err(place) => self.rows.split_at(place),
        }
    }

    pub(super) fn remove(&mut self, node: NodeId) {
        if let Ok(place) = self.find(node) {
            let old = self.rows.remove(place);
            self.count(&old, -1);
        }
    }

    /// Adds a member, or replaces it.
    pub(super) fn set(&mut self, record: Arc<MemberRecord>, standing: Standing, health: Health) {
        let (identity, next_zone) = (&record.identity, ZoneId(self.zones.len() as u32));
        let member = Member {
            id: identity.id,
            has_log: !record.segments.is_empty(),
            is_canary: identity.canary_share().is_some(),
            prefers_pools: !identity.pools.is_empty(),
            takes_doors: identity.takes_doors,
            cores: identity.cores as u32,
            zone: *self.zones.entry(identity.zone.clone()).or_insert(next_zone),
            record,
            standing,
            health,
        };
        self.count(&member, 1);
        match self.find(member.id) {
            Ok(place) => {
                let old = std::mem::replace(&mut self.rows[place], member);
                self.count(&old, -1);
            }
            Err(place) => self.rows.insert(place, member),
        }
    }

    fn find(&self, node: NodeId) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&node, Member::id)
    }

    fn count(&mut self, member: &Member, sign: isize) {
        let Self { totals, timeouts, versions, .. } = self;
        let is_alive = member.standing != Standing::Dead;
        let drains = member.standing == Standing::Draining && member.health != Health::Emptying;
        for (total, counts) in [
            (&mut totals.living, is_alive),
            (&mut totals.active, member.takes_actors()),
            (&mut totals.draining, drains),
            (&mut totals.sick, !member.is_well()),
        ] {
            *total = total.strict_add_signed(sign * isize::from(counts));
        }
        totals.checksum ^= if is_alive { member.id.0 } else { 0 };
        totals.checksum_of_active ^= if member.takes_actors() { member.id.0 } else { 0 };
        let Identity { terms, game_version, hosts, .. } = member.identity();
        totals.longest_session_timeout_ms = tally(timeouts, terms.session_timeout_ms, sign);
        if member.takes_actors() {
            totals.newest_version = tally(versions, *game_version, sign);
            totals.hosts = totals.hosts.strict_add_signed(sign * (*hosts).max(1) as isize);
        }
    }
}

/// Counts a value in or out, and returns the greatest that is left.
fn tally<T: Ord + Copy + Default>(counts: &mut BTreeMap<T, usize>, value: T, sign: isize) -> T {
    match counts.get(&value).unwrap_or(&0).strict_add_signed(sign) {
        0 => counts.remove(&value),
        count => counts.insert(value, count),
    };
    counts.keys().next_back().copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::records::SegmentRecord;

    #[test]
    fn after_any_changes_the_totals_are_those_of_a_fresh_count() {
        let (mut members, mut random) = (Members::default(), fastrand::Rng::with_seed(1));
        let standings = [Standing::Active, Standing::Draining, Standing::Drained, Standing::Dead];
        for _ in 0..1000 {
            let mut identity = Identity::for_test(NodeId(random.u64(..8)));
            (identity.game_version, identity.terms.session_timeout_ms) =
                (random.u32(..4), random.u64(..4));
            let segments =
                vec![SegmentRecord { number: 0, replicas: Vec::new() }; random.usize(..2)];
            let health = [Health::Well, Health::Sick, Health::Emptying][random.usize(..3)];
            let record = MemberRecord { segments, ..MemberRecord::first(identity) };
            members.set(record.into(), standings[random.usize(..4)], health);
            members.remove(NodeId(random.u64(..16)));

            let mut fresh = Members::default();
            members
                .all()
                .iter()
                .for_each(|it| fresh.set(it.record.clone(), it.standing, it.health));
            assert_eq!(members.totals(), fresh.totals());
            let active = members.all().iter().filter(|it| it.takes_actors());
            assert_eq!(members.totals().active, active.count());
            assert!(members.all().is_sorted_by_key(Member::id));
        }
    }
}
