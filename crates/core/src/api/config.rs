//! A node's identity and settings.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::access::AccessLimits;
use super::door::{DoorList, DoorPool};
use super::front::Layout;
use super::tuning::Tuning;
use super::tuning::credit::{MEMORY_FOR_FULL_POOLS, MEMORY_PARTS_FOR_RETENTION};
use super::tuning::limits::{MAX_NAME_BYTES, MAX_RUNTIME_BYTES};
use super::tuning::memory::{
    BUDGET_PARTS, INDEXES_AT_ONCE, LASTING_PARTS, PLANNED_PARTS, SPARE_PARTS,
};
use crate::api::tuning::log::{PIECE_BYTES, UNCOMMITTED_BYTES};
use crate::ids::{AddressKey, BuildId, DiskId, NodeId};
use crate::version::Versions;

/// What the other nodes know about this one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random at every start.
    pub id: NodeId,
    /// Stays the same across restarts.
    pub name: String,
    /// The data folder's id.
    pub disk: DiskId,
    /// The failure zone. Replicas of a log spread over zones.
    pub zone: Option<String>,
    /// Where peers connect.
    pub peer_address: String,
    /// Where the admin API listens.
    pub admin_address: String,
    /// Where clients can connect to this very node, whichever doors it has.
    pub client_url: String,
    /// The most actors that it takes from others.
    pub max_actors: u64,
    /// [`Config::room_for_sleepers`]. A node of version 20 says nothing.
    #[serde(default)]
    pub room_for_sleepers: Option<u64>,
    /// The version of the game.
    pub game_version: u32,
    /// A move's target of another build loads every state, to see that it can.
    #[serde(default)]
    pub build: BuildId,
    /// The versions of a cluster that its build of Decant can be in.
    #[serde(default)]
    pub versions: Versions,
    /// The game's kinds of actor, each with the version of its state.
    #[serde(default)]
    pub kinds: BTreeMap<String, u32>,
    /// The kinds that only some messages create, with the names of those.
    #[serde(default)]
    pub created_only_by: BTreeMap<String, Vec<String>>,
    /// The kinds that have tags, each with its [rules](super::tags::rules_of). A node of version 20 says nothing.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tag_rules: BTreeMap<String, u32>,
    /// The pool that the node is in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// The kinds that prefer a pool, with its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pools: BTreeMap<String, String>,
    /// [`Config::workers`]. Nodes own actors in proportion to it.
    #[serde(default)]
    pub cores: usize,
    /// Among how many hosts it divides its shards. A node of version 19 has one, and says nothing.
    #[serde(default)]
    pub hosts: usize,
    /// If the node is a canary, the part of all actors that it is given, in millionths.
    #[serde(default)]
    pub canary_millionths: Option<u32>,
    /// Whether it can hold doors, and move their sockets.
    pub takes_doors: bool,
    /// Whether its game has a kind with [seats](super::game::Game::seats).
    #[serde(default)]
    pub has_seats: bool,
    /// Those of its settings that concern the others.
    #[serde(default)]
    pub terms: Terms,
}

/// Whether a node, a cluster or a pool can have this name. Such names end up in keys of the directory and in URLs.
pub fn is_plain_name(name: &str) -> bool {
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
    (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_plain)
}

/// A version of the game, and its kinds of actor with the versions of their states.
pub type Release<'a> = (u32, &'a BTreeMap<String, u32>);

/// A kind whose states `writer` may have saved, and `reader` can't load. A later version of
/// the game may drop a kind on purpose; an earlier one has just never heard of it.
pub fn unreadable_kind<'a>(reader: Release, writer: Release<'a>) -> Option<&'a str> {
    let is_unreadable = |(kind, theirs): &(&String, &u32)| match reader.1.get(*kind) {
        Some(mine) => mine < *theirs,
        None => reader.0 < writer.0,
    };
    writer.1.iter().find(is_unreadable).map(|(kind, _)| kind.as_str())
}

impl Identity {
    /// See [`unreadable_kind`].
    pub fn unreadable_kind<'a>(&self, writer: &'a Self) -> Option<&'a str> {
        unreadable_kind((self.game_version, &self.kinds), (writer.game_version, &writer.kinds))
    }

    /// Whether this node can read what `owner` saves of the kinds that both have.
    pub fn reads_common_kinds_of(&self, owner: &Self) -> bool {
        owner.kinds.iter().all(|(kind, theirs)| self.kinds.get(kind).is_none_or(|it| it >= theirs))
    }

    /// Whether both nodes are known to derive the same tags from a state of this kind.
    pub(crate) fn tags_like(&self, other: &Self, kind: &str) -> bool {
        self.tag_rules.get(kind).is_some_and(|it| other.tag_rules.get(kind) == Some(it))
    }

    /// Whether this node can read whatever `owner` saves, except kinds that it has dropped on purpose.
    pub fn can_follow(&self, owner: &Self) -> bool {
        self.unreadable_kind(owner).is_none()
    }

    /// Whether this node can also run every actor of `owner`, since it has dropped no kind.
    pub fn can_relieve(&self, owner: &Self) -> bool {
        owner.kinds.iter().all(|(kind, theirs)| self.kinds.get(kind) >= Some(theirs))
    }

    /// Whether its game has a kind of [members](decant_wire::Address).
    pub fn has_groups(&self) -> bool {
        self.kinds.keys().any(|kind| kind.starts_with('/'))
    }

    /// Whether the two nodes can run the same actors.
    pub fn is_alike(&self, other: &Self) -> bool {
        self.build == other.build && self.kinds == other.kinds
    }

    /// Whether its build lets a message of this name create the actor.
    pub(crate) fn creates(&self, actor: &decant_wire::Address, message: &String) -> bool {
        self.kinds.contains_key(actor.kind())
            && self.created_only_by.get(actor.kind()).is_none_or(|names| names.contains(message))
    }

    /// If the node is a canary, the part of all actors that it is given, from 0 to 1.
    pub fn canary_share(&self) -> Option<f64> {
        self.canary_millionths.map(|millionths| f64::from(millionths) / 1e6)
    }
}

/// The settings on which the nodes of a cluster should agree. During a rolling restart they may
/// differ.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// [`Config::replicas`].
    pub replicas: usize,
    /// [`Config::lease`], in milliseconds.
    pub lease_ms: u64,
    /// [`Config::session_timeout`], in milliseconds.
    pub session_timeout_ms: u64,
    /// [`Config::front`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub front: Option<Layout>,
    /// [`Config::doors`], if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doors: Option<DoorList>,
    /// Whether its links use TLS. Only the driver knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<bool>,
}

impl From<&Config> for Terms {
    fn from(config: &Config) -> Self {
        let ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        let (lease_ms, session_timeout_ms) = (ms(config.lease), ms(config.session_timeout));
        let (replicas, front, doors) = (config.replicas, config.front, config.doors.summary());
        Self { replicas, lease_ms, session_timeout_ms, front, doors, tls: None }
    }
}

#[cfg(test)]
impl Identity {
    pub(crate) fn for_test(id: NodeId) -> Self {
        Self {
            id,
            name: id.to_string(),
            disk: DiskId(0),
            zone: None,
            peer_address: String::new(),
            admin_address: String::new(),
            client_url: String::new(),
            max_actors: 0,
            game_version: 1,
            build: BuildId(1),
            versions: Versions::OWN,
            kinds: BTreeMap::new(),
            created_only_by: BTreeMap::new(),
            tag_rules: BTreeMap::new(),
            pool: None,
            pools: BTreeMap::new(),
            cores: 2,
            hosts: 1,
            canary_millionths: None,
            room_for_sleepers: None,
            takes_doors: false,
            has_seats: false,
            terms: Terms::default(),
        }
    }
}

/// The settings of the protocol.
#[derive(Debug, Clone)]
pub struct Config {
    /// How many nodes keep a replica of each log: 3, or 1 for development.
    pub replicas: usize,
    /// How often a busy node commits a batch of its log. Longer saves CPU and adds delay.
    pub commit_interval: Duration,
    /// How many times a node that has CPU to spare may halve that.
    pub commit_halvings: u32,
    /// How many times one that lacks CPU time may double it.
    pub commit_doublings: u32,
    /// How long a node may start turns after its last commit.
    pub lease: Duration,
    /// How long a node may be silent before its peers declare it dead. It must be longer than
    /// `lease`.
    pub failure_timeout: Duration,
    /// How long a client may stay away before its sessions expire.
    pub session_timeout: Duration,
    /// The bytes of unconfirmed pushes and broadcasts that an actor retains for all its clients together.
    /// Beyond that, it ends the session that is furthest behind.
    pub retention_bytes: usize,
    /// The bytes that an actor keeps for one receiver of its letters, before it can send no more.
    pub letter_backlog_bytes: usize,
    /// The bytes of letters that an actor parks because it can't run them. Any more go back.
    pub parked_letter_bytes: usize,
    /// How long a letter is parked, before it goes back to its sender.
    pub parked_letter_timeout: Duration,
    /// A secret random number, which keys the hash of addresses if this node founds the cluster.
    pub fresh_address_key: AddressKey,
    /// How many cores the node may use for the game's code.
    pub workers: usize,
    /// The memory that the node may use. Its limits on states and buffers are parts of this.
    pub memory_bytes: u64,
    /// What its actors may take of that, in saved bytes, before no more are woken or created.
    pub budget_bytes: u64,
    /// The size of the awake actors' states, as saved, beyond which a node takes no more from
    /// others.
    pub max_state_bytes: u64,
    /// How many clients may be logged in at this node.
    pub max_connections: u64,
    /// How long an actor with no client may be idle before it leaves memory.
    pub sleep_after: Duration,
    /// An idle actor that was used only once sleeps earlier, when others of this total size have
    /// become idle after it.
    pub max_idle_bytes: u64,
    /// How often a node uploads what has changed to the object store.
    pub checkpoint_interval: Duration,
    /// How often the cluster deletes the objects that nothing refers to.
    pub garbage_interval: Duration,
    /// How long after an actor has ended its state may still be on a disk or in the object store.
    pub erase_within: Duration,
    /// The size of a log that can't be trimmed, at which its node stops running turns.
    pub log_limit_bytes: u64,
    /// The highest rate at which state is copied ahead of a move, unless a deadline needs more.
    pub bulk_bytes_per_second: u64,
    /// The size at which a log goes on in a new segment, so that the old one can be dropped.
    pub log_trim_bytes: u64,
    /// Whether nodes even out their shares, and move heavy actors, by themselves.
    pub rebalance: bool,
    /// Whether it takes a drain's actors of a kind that no node is left to run, though the game's version is the same.
    pub allow_rollback: bool,
    /// Whether a node that stays sick gives away all that it has.
    pub self_emptying: bool,
    /// Whether tests may park moves with [`Command::Park`](super::operator::Command::Park).
    ///
    /// A fault then hits the very step that it aims at, however slow the machine is. The gain
    /// wasn't measured. It is off by default because no deadline ends a parked move, so its players
    /// may wait for ever. Turn it on only in a cluster for tests. See `journal/lab.md`.
    pub hold_points: bool,
    /// Whether the cluster's time follows the machine's clock when that jumps ahead, so that timers are on time after
    /// a laptop has slept. It is off because a wrong jump would fire timers early, which can't be undone. Only `--dev`
    /// turns it on. See `journal/time-is-chosen-once.md`.
    pub follows_clock_jumps: bool,
    /// Whether players hear the words of a panic. Only the test kit turns it on, since they may quote a state.
    pub shows_panics: bool,
    /// The cluster's doors.
    pub doors: DoorPool,
    /// The public address that those doors are behind, if they are.
    pub front: Option<Layout>,
    /// What one subject may use of this node.
    pub access: AccessLimits,
    /// The load balancer that clients come through, if there is one.
    pub balancer: Option<Balancer>,
    /// The numbers that are no setting.
    pub tuning: Tuning,
}

/// A load balancer in front of all nodes.
#[derive(Debug, Clone)]
pub struct Balancer {
    /// What clients dial, and hand over through.
    pub url: String,
    /// How long after a drain has begun it may still send clients to that node.
    pub notice: Duration,
}

/// How [`Config::erase_within`] is kept. A batch stays on a disk for two segments' lives at most,
/// which leaves time for a checkpoint, and then for the rest of its file's life.
impl Config {
    /// However small a segment is, it is replaced at this age.
    pub(crate) fn segment_life(&self) -> Duration {
        (self.erase_within / 4).min(Duration::from_secs(60 * 60))
    }

    /// A file of the log's store is not written again from this age on, but deleted once it is
    /// free.
    pub fn file_life(&self) -> Duration {
        self.erase_within / 4
    }

    /// An object with any garbage is compacted at this age. That leaves time to upload the rest of
    /// it anew, to trim the logs that name it, and to delete it.
    pub(crate) fn garbage_life(&self) -> Duration {
        self.erase_within.saturating_sub(self.least_erase_within().max(self.erase_within / 24))
    }

    /// The shortest time that uploads and the collector's rounds allow.
    pub fn least_erase_within(&self) -> Duration {
        (self.garbage_interval + self.checkpoint_interval) * 10
    }
}

impl Config {
    /// The size on this node of a pool that has `full` bytes where memory is ample.
    pub fn pool_bytes(&self, full: usize) -> usize {
        let memory = self.memory_bytes.min(MEMORY_FOR_FULL_POOLS);
        (full as u128 * u128::from(memory)).div_ceil(MEMORY_FOR_FULL_POOLS.into()) as usize
    }

    /// One of the [`BUDGET_PARTS`].
    pub(crate) fn budget_part(&self) -> u64 {
        self.budget_bytes.div_ceil(BUDGET_PARTS)
    }

    /// What the process may take, and still have some memory to spare.
    pub(crate) fn usable_memory_bytes(&self) -> u64 {
        self.memory_bytes - self.memory_bytes / SPARE_PARTS
    }

    /// What awake actors may take however little is left of the budget.
    pub fn least_budget_bytes(&self) -> u64 {
        self.budget_bytes / self.tuning.memory.parts_of_least_budget
    }

    /// About how much of the catalog one object of an index has, and how many changes make a checkpoint due.
    pub(crate) fn index_piece_bytes(&self) -> u64 {
        self.least_budget_bytes() / INDEXES_AT_ONCE as u64
    }

    /// What sleepers' rows and tags may take.
    pub(crate) fn max_lasting_bytes(&self) -> u64 {
        self.budget_part().saturating_mul(LASTING_PARTS)
    }

    /// How much of that imports and drains may fill.
    pub fn room_for_sleepers(&self) -> u64 {
        self.budget_part().saturating_mul(PLANNED_PARTS)
    }

    /// The room for idle actors that were used only once.
    pub(crate) fn idle_bytes(&self) -> u64 {
        self.max_idle_bytes.min(self.budget_part())
    }

    /// What all of the node's actors may retain of unconfirmed pushes, and again of answers.
    pub fn retention_pool_bytes(&self) -> usize {
        (self.memory_bytes / MEMORY_PARTS_FOR_RETENTION) as usize
    }

    /// What one of them may retain of pushes.
    pub fn most_pushes_bytes(&self) -> usize {
        self.retention_bytes.min(self.retention_pool_bytes() / 2).min(MAX_RUNTIME_BYTES)
    }

    /// What they retain for one player before its messages wait.
    pub fn quota_bytes(&self) -> usize {
        self.pool_bytes(self.tuning.credit.quota_bytes)
    }

    /// The size to which a log may still grow on a disk that is short of room.
    pub(crate) fn small_log_bytes(&self) -> u64 {
        self.log_trim_bytes / 32
    }

    /// What turns may add to a log before its replicas have said how much room that leaves them.
    pub(crate) fn burst_bytes(&self) -> usize {
        UNCOMMITTED_BYTES.min((self.log_trim_bytes / 4) as usize).max(PIECE_BYTES / 4)
    }

    /// The most of one actor that a recovery writes into another log. All the shards that it gives
    /// away at once must fit in a disk's reserve.
    pub(crate) fn longest_tail_bytes(&self) -> usize {
        (self.log_trim_bytes / 4) as usize
    }

    /// How much of a log is read before snapshots replace its entries.
    pub(crate) fn unfolded_bytes(&self) -> usize {
        (self.log_trim_bytes * 2).min(self.memory_bytes / 16) as usize
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            replicas: 3,
            commit_interval: Duration::from_millis(2),
            commit_halvings: 2,
            commit_doublings: 2,
            lease: Duration::from_millis(1200),
            failure_timeout: Duration::from_millis(1500),
            session_timeout: Duration::from_secs(120),
            retention_bytes: 64 << 20,
            letter_backlog_bytes: 16 << 20,
            parked_letter_bytes: 16 << 20,
            parked_letter_timeout: Duration::from_secs(60 * 60),
            fresh_address_key: AddressKey(0),
            workers: 2,
            memory_bytes: 8 << 30,
            budget_bytes: u64::MAX,
            max_state_bytes: u64::MAX,
            max_connections: u64::MAX,
            sleep_after: Duration::from_secs(30),
            max_idle_bytes: 32 << 20,
            checkpoint_interval: Duration::from_secs(4),
            garbage_interval: Duration::from_secs(10),
            erase_within: Duration::from_secs(24 * 60 * 60),
            log_limit_bytes: 2 << 30,
            bulk_bytes_per_second: 96 << 20,
            log_trim_bytes: 32 << 20,
            rebalance: true,
            allow_rollback: false,
            self_emptying: true,
            hold_points: false,
            follows_clock_jumps: false,
            shows_panics: false,
            doors: DoorPool::default(),
            front: None,
            access: AccessLimits::default(),
            balancer: None,
            tuning: Tuning::DEFAULT,
        }
    }
}
