//! What operators can ask of a node, and what it tells them.
//!
//! A status may come from another release of Decant, so each of its keys may be absent.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_wire::Address;
use serde::{Deserialize, Serialize};

use super::access::{ConnectionFilter, ConnectionList, Refused};
use super::actors::{ActorDetails, ActorName, ActorPage, ListRequest, Remedy};
use super::backup::{BackupOrder, BackupStatus};
use super::config::Identity;
use super::door::DoorId;
use super::observed::{ActorUse, Times};
use super::orders::Order;
use super::tags::{Found, Query};
use super::warning::Warning;
use crate::ids::{ActorId, AddressKey, Generation, MoveId, NodeId, Range};
use crate::time::WallTime;
use crate::version::Version;

/// Matches a reply with its command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// An order or a question for this node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Command {
    /// Replies with [`NodeStatus`].
    Status,
    /// Replies with [`ClusterStatus`].
    Cluster,
    /// Replies with the [`Location`] of each actor, as far as this node knows it.
    Where(Vec<Address>),
    /// Replies with [`Reply::LastAlive`], for a node that this one may be watching.
    LastAlive(NodeId),
    /// Starts to drain this node, and replies at once. Follow it with `Status`. The drain has the
    /// default deadline, which waits while the directory is out.
    Drain,
    /// The same for a node that will be killed in this many milliseconds. A drain that is under way
    /// takes this deadline if it is the earlier.
    DrainWithin { ms: u64 },
    /// Saves every actor after each turn from now on, real-time ones too, so that the
    /// node can stop without a drain. See [`NodeStatus::all_saved`]. So do the nodes whose logs can't
    /// commit without it.
    SaveAll,
    /// Says that the node is to stop within this time. Once all nodes have been told so, each leaves its
    /// actors in the object store, and [`Action::Exit`](crate::driver::Action::Exit) follows.
    Stop { within_ms: u64 },
    /// Replies with an [`ActorPage`] of one shard. If that is another node's, the page names it.
    ListActors(ListRequest),
    /// Replies with the actors of the whole cluster that were [`Found`].
    Find(Query),
    /// The same for an actor.
    FindFor(Query, super::tags::Origin),
    /// Replies with [`ActorDetails`]. It neither creates nor wakes the actor.
    ShowActor(ActorName),
    /// The same for a test, at once, and with the turns that a real-time actor may yet take back.
    PeekAtActor(ActorName),
    /// Replies with a [`ConnectionList`] of this node.
    Connections(ConnectionFilter),
    /// Applies a remedy to an actor of this node, and replies once that is committed.
    Treat(ActorName, Remedy),
    /// Writes to the directory that this node is cordoned, because its disk can't keep that for its
    /// next run, or deletes that after an uncordon. Replies once that is done.
    KeepCordon,
    /// Has this node use an object store that lacks its last checkpoint, and store its awake actors there anew.
    /// It stores them anew in any case, since some may have come from a node whose checkpoint is lost.
    /// Replies at once. See [`NodeStatus::is_storing_anew`].
    AcceptStore,
    /// Cancels or ends a drain, so that the node takes its share again.
    Uncordon,
    /// Sets the cluster's clock forward to this node's wall time.
    SetClock,
    /// Raises the cluster's version to that of its nodes and forwarders, which bars older builds for good.
    /// Replies once the directory has it.
    FinishUpgrade,
    /// Moves one actor of this node to the node named `to`, and replies with its new [`Location`].
    /// `hold_ms` keeps it fenced for that much longer.
    Move { actor: Address, to: String, hold_ms: u64 },
    /// Does this node's part of a backup, and replies with its [`BackupStatus`].
    Backup(BackupOrder),
    /// If this node recovers the `dead` one, and too much of that one's log is lost: lets its
    /// actors go on from what is left. With `start_empty`, even those of which nothing is left. It
    /// replies with the [`Loss`] once that is known, so repeat it.
    Salvage { dead: NodeId, start_empty: bool },
    /// For tests: parks the next move that reaches this phase here. See [`NodeStatus::parked`].
    Park(Phase),
    /// For tests: lets a parked move go on, and parks no other.
    Unpark,
    /// Gives a command an identity and an expiry. A remedy is then applied once, however often it comes,
    /// and a cut belongs to the first order that asks for it.
    Ordered(Order, Box<Self>),
}

impl Command {
    /// What it asks for, whichever [`Order`] it has.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Ordered(_, command) => command.bare(),
            command => command,
        }
    }
}

/// A step of a move at which a test can park it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// At the source: the target has the state, and the actors still run.
    Prepared,
    /// At the source: the actors are stopped, and the target doesn't know yet.
    Fenced,
    /// At the target: everything is here, and the claim is not sent.
    Transferred,
    /// At the target: the claim is sent, and its answer will be lost.
    Claiming,
    /// At the target: the claim won, and nothing has run.
    Claimed,
    /// At the source: a batch of sockets is frozen and sent, but not released.
    Sockets,
}

/// The answer to a [`Command`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is named after what it holds")]
pub enum Reply {
    Done,
    Status(Box<NodeStatus>),
    Cluster(ClusterStatus),
    Locations(Vec<Location>),
    Backup(BackupStatus),
    Loss(Loss),
    Actors(ActorPage),
    Found(Found),
    Actor(Box<ActorDetails>),
    Connections(ConnectionList),
    /// How many milliseconds ago this node sent the last ping that the other has answered, if any.
    LastAlive(Option<u64>),
}

/// A node's budget of memory. It counts actors by their saved size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryStatus {
    /// The size at which no more actors are woken or created.
    pub budget_bytes: u64,
    /// What its actors take of that, with those that are being fetched.
    pub used_bytes: u64,
    /// Whether so little is left that timers, jobs and imports get no more.
    pub is_short: bool,
    /// How many actors wait for room.
    pub waiting: u64,
    /// How many of those a client waits for.
    pub waiting_for_players: u64,
    /// What sleepers' rows and all actors' tags take of `used_bytes`.
    #[serde(default)]
    pub sleeper_bytes: u64,
}

/// What to do about a lack of memory.
pub(crate) const MORE_MEMORY: &str = "add a node, or give the nodes more memory";

/// What a test needs to check a node's budget.
#[derive(Debug, Clone, Default)]
pub struct MemoryAudit {
    /// The same as [`MemoryStatus::used_bytes`].
    pub counted_bytes: u64,
    /// What a look at each actor finds in its place.
    pub found_bytes: u64,
    /// The same as [`MemoryStatus::sleeper_bytes`].
    pub sleeper_bytes: u64,
    /// The actors whose images are being fetched, unless to erase data, with what they count for.
    pub fetching: Vec<(crate::ids::ActorId, u64)>,
    /// The same for those that are fetched to erase data, which may go beyond the budget.
    pub erasing: Vec<(crate::ids::ActorId, u64)>,
}

impl MemoryAudit {
    /// That of two hosts together.
    pub fn and(mut self, other: Self) -> Self {
        self.counted_bytes += other.counted_bytes;
        self.found_bytes += other.found_bytes;
        self.sleeper_bytes += other.sleeper_bytes;
        self.fetching.extend(other.fetching);
        self.erasing.extend(other.erasing);
        self
    }
}

/// Why a [`Command`] was not carried out.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case", tag = "refusal", content = "detail")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Refusal {
    #[error("the directory is unreachable, so moves are refused; messaging goes on")]
    DirectoryUnreachable,
    #[error("the rest of the cluster lacks room: {0}")]
    NoRoom(String),
    #[error("this node doesn't own that actor; ask {0}")]
    NotOwner(String),
    #[error("there is no such actor: it has never had a message, or it has ended")]
    NoSuchActor,
    #[error("the actor is not halted")]
    NotHalted,
    #[error("still stopped: {0}")]
    StillStopped(String),
    #[error("not finished in time, because {0}")]
    TimedOut(String),
    #[error("the order had expired when it came")]
    Expired,
    #[error("the order is void: it has had no effect, and never will")]
    Void,
    #[error("the order can take no more effect, but is too old for its actor to tell if it has")]
    Forgotten,
    #[error("an order may be valid for a day at most")]
    ExpiresTooLate,
    #[error(
        "it was done, but the directory is unreachable, so the actor may still be in quarantine"
    )]
    StillInQuarantine,
    #[error("{0} is not a live node that takes actors")]
    BadTarget(String),
    #[error("the move was aborted, and the actor runs where it did: {0}")]
    Aborted(String),
    #[error("this node has not joined the cluster yet")]
    NotReady,
    #[error("this node's disk has failed; repair it and restart the node")]
    DiskFailed,
    #[error(
        "this node's object store is not the cluster's; correct its snapshots.url or its mount"
    )]
    OtherStore,
    #[error("{0}")]
    BadBackup(String),
    #[error("it exists already")]
    ActorExists,
    #[error("{0}")]
    BadImport(String),
    #[error("{0}")]
    BadQuery(String),
    #[error("this node has too many queries under way; try again")]
    TooManyQueries,
    #[error("queries need the newest version of Decant; run `decant upgrade finish`")]
    UpgradeIsUnfinished,
    #[error("hold points are for tests; set hold_points = true to use them")]
    HoldPointsOff,
    #[error(
        "this node's clock differs from most of its neighbours'; first put the machines' clocks right"
    )]
    ClockOverruled,
    #[error(
        "another order has just set the cluster's clock, or is setting it; look at `decant status`"
    )]
    ClockIsBeingSet,
    #[error("an older build of Decant still runs on {}; roll those first", .0.join(", "))]
    OlderBuildsRun(Vec<String>),
}

/// Where an actor runs, or would if it were sent a message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The actor.
    pub actor: Address,
    /// Its id, unless the node is of version 20.
    #[serde(default)]
    pub id: Option<ActorId>,
    /// The name of its owner.
    pub node: String,
    /// The owner's generation.
    pub generation: Generation,
    /// Where its clients should connect, if the game has seats.
    #[serde(default)]
    pub url: Option<String>,
    /// The pool that the actor prefers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// Whether its owner is in that pool.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_pool: bool,
}

/// What a dead node's actors may have lost by [`Command::Salvage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The name of the dead node.
    pub node: String,
    /// The ids of the actors that go on from an earlier state.
    pub ranges: Vec<Range>,
    /// How many actors those are. Any that were made after `since` are gone.
    pub actors: u64,
    /// Their turns up to this time are kept. It is unknown if nothing that is left tells a time.
    pub since: Option<WallTime>,
    /// Whether they go on from the object store alone.
    pub from_store: bool,
    /// The ids that came to the node after `since`, so that their actors can only start empty.
    pub empty: Vec<Range>,
}

/// What a node is doing, as far as placement cares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It takes actors.
    Active,
    /// It is cordoned, and gives away what it has.
    Draining,
    /// It has nothing left.
    Drained,
    /// It was given up, and is listed until its actors are recovered.
    Dead,
}

/// How a node compares with its peers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It doesn't stand out.
    #[default]
    Well,
    /// It is far slower than they are, and is given nothing that another node can take.
    Sick,
    /// That has lasted, so it drains of its own accord until it has been well for a while.
    Emptying,
}

/// A node's health, and the mean times that it has measured in the last second.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HealthStatus {
    /// As the directory has it.
    pub state: Health,
    /// Whether new clients should go elsewhere: it is sick, and some other node isn't.
    pub is_avoided: bool,
    /// To the quickest of its neighbours.
    pub round_trip_us: u64,
    /// For its own disk to sync a batch of its log.
    pub sync_us: u64,
    /// For a batch to commit.
    pub commit_us: u64,
}

/// The cluster, as one node sees it in the directory.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterStatus {
    /// Whether the directory answers this node.
    pub directory_reachable: bool,
    /// Whether this run of the node has yet to join. It may then know nothing of the cluster.
    #[serde(default)]
    pub is_joining: bool,
    /// How many replicas of each log are wanted.
    pub replicas: usize,
    /// Whether every actor and door has a live owner, every log its replicas, and every node its
    /// share of the actors, the doors and the clients. It never is for a node that doesn't know the time
    /// yet, and so runs no turn.
    pub settled: bool,
    /// Whether it would be settled, but that some node is still inviting clients.
    #[serde(default)]
    pub evens_out_clients: bool,
    /// Every node.
    pub members: Vec<MemberStatus>,
    /// Every door.
    pub doors: Vec<DoorStatus>,
    /// The front, if the doors are behind one.
    #[serde(default)]
    pub front: Option<super::front::FrontStatus>,
    /// Its version, and how far an upgrade of Decant has come.
    pub upgrade: UpgradeStatus,
    /// The pools that kinds prefer, by their names.
    pub pools: BTreeMap<String, PoolStatus>,
}

/// One pool in [`ClusterStatus`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolStatus {
    /// The kinds that prefer it.
    pub kinds: Vec<String>,
    /// How many active nodes it has.
    pub nodes: usize,
    /// How many groups its nodes have in shards of their own. A lone actor counts as a group.
    pub groups: usize,
}

/// See [`ClusterStatus::upgrade`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpgradeStatus {
    /// The active version.
    pub version: Version,
    /// The one that some build could raise it to.
    pub next: Option<Version>,
    /// The nodes and forwarders whose builds keep it from that.
    pub behind: Vec<String>,
}

/// One door in [`ClusterStatus`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorStatus {
    /// Its address.
    pub address: DoorId,
    /// What clients dial.
    pub url: String,
    /// The name of the live node that has it, or that it is moving to.
    pub owner: Option<String>,
    /// The generation of its record, or 0 if nobody has ever had it.
    pub generation: Generation,
    /// The name of the node that it is leaving.
    pub moving_from: Option<String>,
}

/// One node in [`ClusterStatus`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Who it is.
    pub identity: Identity,
    /// What it is doing.
    pub standing: Standing,
    /// How it compares with its peers.
    #[serde(default)]
    pub health: Health,
    /// How many shards it owns.
    pub shards: usize,
    /// The part of all actor ids that it owns, from 0 to 1.
    pub share: f64,
    /// The names of the nodes that keep the newest segment of its log.
    pub replicas: Vec<String>,
    /// How many replicas its worst segment lacks.
    pub replicas_short: usize,
}

/// One node, in its own words.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// Its id.
    pub id: NodeId,
    /// Whether it has joined a founded cluster, and can take clients.
    pub ready: bool,
    /// The cluster's time, by which an [`Order`] expires. It is absent until the node knows it.
    #[serde(default)]
    pub time: Option<WallTime>,
    /// The time by which tokens and bans expire here.
    #[serde(default)]
    pub wall_time: WallTime,
    /// Whether that was checked against most of its neighbours' clocks.
    #[serde(default)]
    pub is_wall_time_checked: bool,
    /// Its shards.
    pub ranges: Vec<Range>,
    /// The part of all actor ids that each of its hosts has, from 0 to 1.
    #[serde(default)]
    pub host_shares: Vec<f64>,
    /// The key of the hash that gives an actor its place among the shards. It is 0 for the token that
    /// only reads.
    pub address_key: AddressKey,
    /// How many actors it has. One that moves counts here until its target runs it.
    pub actors: u64,
    /// How many of those sleep in the object store.
    #[serde(default)]
    pub asleep: u64,
    /// How many more have ended, or never began, and keep their counters until no resend can come.
    #[serde(default)]
    pub tombstones: u64,
    /// By the name of a pool that it isn't in, how many awake groups here have long preferred that.
    pub outside_pools: BTreeMap<String, u64>,
    /// The size of the images of those that are awake.
    pub state_bytes: u64,
    /// How much of its budget of memory is used.
    #[serde(default)]
    pub memory: MemoryStatus,
    /// How many cores its actors keep busy, as measured over the last few seconds.
    #[serde(default)]
    pub cpu: f64,
    /// How many client connections it holds.
    pub connections: u64,
    /// How many of those are on the node of an actor that has a seat for them.
    #[serde(default)]
    pub seated: u64,
    /// How many have a seat on another node.
    #[serde(default)]
    pub unseated: u64,
    /// Whether it has room for no more connections.
    #[serde(default)]
    pub is_full: bool,
    /// Messages that wait for a turn.
    pub backlog: u64,
    /// Timers, results and letters whose turns couldn't run, and that wait with their actors.
    pub parked_inputs: u64,
    /// Whether, after [`Command::SaveAll`], any version of the game could recover every actor.
    #[serde(default)]
    pub all_saved: bool,
    /// Whether it has accepted a store, and its recovery would still need what that store lacks.
    pub is_storing_anew: bool,
    /// How it compares with its peers.
    #[serde(default)]
    pub health: HealthStatus,
    /// The drain, while the node is cordoned.
    pub drain: Option<DrainStatus>,
    /// Moves under way, in or out.
    pub moves: Vec<MoveStatus>,
    /// The move that a test has parked.
    pub parked: Option<Parked>,
    /// The busiest actors, with their turns a second.
    pub hottest: Vec<(Address, u64)>,
    /// The actors that take most CPU time, wait longest or are largest.
    #[serde(default)]
    pub top_actors: Vec<ActorUse>,
    /// If this node collects the cluster's garbage, for how long that has been overdue.
    #[serde(default)]
    pub garbage_overdue_ms: u64,
    /// How many objects it keeps failing to read, while actors wait for them.
    #[serde(default)]
    pub unreadable_objects: u64,
    /// What needs an operator, each as a sentence that says what to do.
    pub problems: Vec<String>,
    /// What will need an operator soon, though nothing has failed yet.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// What has held it up in the last 15 s. The driver fills this in.
    #[serde(default)]
    pub stalls: Vec<Stall>,
    /// Why it has restarted itself, unless somebody else began this run. The driver fills this in.
    #[serde(default)]
    pub restarted_because: Option<String>,
    /// Totals since the node started.
    pub counters: Counters,
}

/// Something that took over 10 ms, while players may have waited for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// Counts the node's stalls.
    pub number: u64,
    /// How long ago it ended.
    pub ago_ms: u64,
    /// How long it took.
    pub ms: u64,
    /// What it was.
    pub cause: String,
}

/// How far a drain has come.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DrainStatus {
    /// Whether the machine can be switched off.
    pub safe: bool,
    /// Since the order, until now or until it was safe.
    pub elapsed_ms: u64,
    /// Actors at the order, without the ended ones.
    pub actors_at_start: u64,
    /// Actors still here.
    pub actors_left: u64,
    /// Connections at the order.
    pub connections_at_start: u64,
    /// Connections still here.
    pub connections_left: u64,
    /// Connections that were closed because they could neither move nor hand over in time.
    pub connections_cut: u64,
    /// The subjects of the first of those.
    pub subjects_cut: Vec<String>,
    /// The time until its deadline. A drain that nobody ordered has none.
    pub time_left_ms: Option<u64>,
    /// Whether it has missed its deadline, or will at its present pace.
    pub is_late: bool,
    /// What is left of the time that the load balancer gets to notice. Handovers begin after it.
    pub notice_left_ms: u64,
    /// Segments of logs that still count on this node's disk.
    pub replicas_left: u64,
    /// Why it can't go on just now.
    pub blocked: Option<String>,
}

/// A move under way.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MoveStatus {
    /// The same on both nodes, and in their logs.
    pub id: MoveId,
    /// The name of the other node.
    pub peer: String,
    /// The step that it is at.
    pub step: String,
    /// Since it began.
    pub age_ms: u64,
}

/// A move that waits at a hold point.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    /// Where it waits.
    pub phase: Phase,
    /// The name of its source.
    pub source: String,
    /// The name of its target.
    pub target: String,
}

/// Totals since a node started.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Turns run.
    pub turns: u64,
    /// Actors handed to other nodes.
    pub actors_moved: u64,
    /// Moves of shards that were undone.
    pub moves_aborted: u64,
    /// Orders to move that were refused for want of the directory.
    pub moves_refused: u64,
    /// Claims whose outcome stayed unknown, and that were renounced.
    pub claims_in_doubt: u64,
    /// Connections handed to other nodes with their sockets.
    pub sockets_moved: u64,
    /// Connections that drains have closed. Each of their clients had to reconnect.
    pub connections_cut: u64,
    /// Redirects received.
    pub redirects: u64,
    /// The most redirects that one message got while its sender knew of no newer move.
    pub max_redirects_per_move: u64,
    /// Questions to peers about an owner that didn't answer.
    pub lookups: u64,
    /// Transactions sent to the directory.
    pub directory_writes: u64,
    /// Times that it gave up the node from which it had the directory's changes.
    #[serde(default)]
    pub relays_shunned: u64,
    /// Bytes appended to its own log, once for all replicas.
    #[serde(default)]
    pub logged_bytes: u64,
    /// Actors that left memory to sleep.
    pub sleeps: u64,
    /// Those of them that left early, because too many others had become idle.
    pub early_sleeps: u64,
    /// Actors that were read from the object store.
    pub fetches: u64,
    /// Actors that were uploaded again, because their objects were mostly garbage.
    pub compactions: u64,
    /// Logs that were copied to new replicas, because no checkpoint came in time.
    pub backfills: u64,
    /// Times that a real-time actor went back to its last save.
    pub rewinds: u64,
}

impl Counters {
    pub(crate) fn add_those_of_a_host(&mut self, mut other: Self) {
        macro_rules! add {
            ($($field:ident),*) => { $(self.$field += std::mem::take(&mut other.$field);)* };
        }
        add!(turns, actors_moved, moves_aborted, claims_in_doubt, rewinds);
        add!(sleeps, early_sleeps, fetches, compactions);
        debug_assert_eq!(other, Self::default(), "a host counts something else too");
    }
}

/// Something for the logs and the metrics.
#[derive(Debug, Clone, PartialEq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Notice {
    /// A move reached a step on this node. The id follows it across nodes.
    Move { id: MoveId, range: Range, peer: NodeId, step: &'static str },
    /// A shard was fenced for this long, as its source saw it.
    Pause(Duration),
    /// For how long before that its slow actors, if it had any, were stopped.
    EarlyPause(Duration),
    /// A batch took this long from being sent until it was committed.
    Commit(Duration),
    /// Since the last such notice, players' asks have waited so long for their answers.
    Answered(Box<Times>),
    /// A client was turned away.
    Refused(Refused),
    /// Something ordinary and rare happened.
    Info(String),
    /// Something went wrong.
    Warning(Box<Warning>),
}
