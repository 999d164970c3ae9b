//! What a host tells the rest of its node. The node knows nothing else of it.

use std::collections::BTreeSet;

use decant_wire::Address;

use super::actors::StoppedActors;
use super::ranking::Ranking;
use super::{HeadCount, Wish};
use crate::api::operator::{MemoryStatus, MoveStatus, Parked, Ticket};
use crate::api::tuning::usage::HOTTEST;
use crate::checkpoints::{Cut, Unstored};
use crate::cluster::records::ShardRecord;
use crate::ids::{ActorId, Life, MoveId, NodeId, Range};
use crate::load::{Lasting, Load};
use crate::log::ChunkNumber;
use crate::object_layout::{Extent, Item, ObjectId};
use crate::peer::handoff::Objection;
use crate::time::WallTime;

/// The node takes each once the log has all that the host wrote before.
pub(crate) enum HostReport {
    /// A shard has arrived, and this chunk has its `Hold`.
    Opened(ShardRecord, ChunkNumber),
    /// A shard whose move was undone runs again, under this record.
    Reopened(ShardRecord),
    /// No move, split or merge will change this record any more.
    Idle(ShardRecord),
    Measured(Range, Measure, Vec<Wish>),
    /// The load that the last sweep has found, and the actors that are worth a move of their own.
    Swept(Load, Vec<(ActorId, Load)>),
    /// How that load is spread, for whoever may have to recover the node.
    Loads(Vec<(Range, Load)>),
    /// It has compared the digest with this number, and the channels at these places must attach.
    Compared(u64, Vec<usize>),
    /// The target has taken the offer of this shard.
    Accepted(Range),
    Ended(Ended),
    /// Nothing is left of this shard.
    Left(Range),
    /// It has given up a shard that was arriving, and the source may know.
    Renounced(MoveId, Objection),
    ArrivalIsOver(MoveId),
    /// The log has committed a step of the cluster's founding.
    FoundingStep,

    Cut(Cut),
    /// The images that had changed before the last cut, as they were then.
    Captured(Vec<Item>),
    /// The catalog has the places of the last checkpoint.
    Noted,
    /// The catalog no longer uses some bytes of these objects.
    Released(BTreeSet<ObjectId>),
    /// For a round of the collector, whose question came by this way.
    InUse(u64, Vec<NodeId>, InUse),

    /// These lives are in quarantine, and the log has committed their ends.
    LivesEnded(Vec<(Address, Life)>),
    Surveyed(Ticket, Box<Survey>),
}

/// What placement needs to know of a shard.
#[derive(Clone, Copy, Default)]
pub(crate) struct Measure {
    pub(crate) load: Load,
    pub(crate) has_awake_actors: bool,
    pub(crate) has_parked_inputs: bool,
    /// At least half of its actors, or else more than `few_actors`. A full count would take long.
    pub(crate) actors: u64,
}

/// How a departure turned out.
pub(crate) struct Ended {
    pub(crate) range: Range,
    pub(crate) target: NodeId,
    pub(crate) result: Result<(), Objection>,
}

pub(crate) struct InUse {
    /// How many bytes of each object the catalog uses.
    pub(crate) objects: Vec<(ObjectId, u64)>,
    /// The extents that no compaction can upload anew, since some object of their actor is lost or unreadable.
    pub(crate) unloadable: Vec<(ActorId, Extent)>,
}

/// The actors that can't run, and those with an operator's remedy that has yet to take effect.
#[derive(Default)]
pub(crate) struct Patients {
    pub(crate) stopped: StoppedActors,
    pub(crate) treated: Vec<ActorId>,
}

/// What comes with each chunk. All of it is cheap to know.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Summary {
    /// The actors that are in memory, those that are here in any form, and those of them that have ended.
    pub(crate) awake: u64,
    pub(crate) actors: u64,
    pub(crate) tombstones: u64,
    pub(crate) lasting: Lasting,
    /// Whether more turns will be logged within a moment.
    pub(crate) expects_turns: bool,
    /// Whether something waits for a commit, or a change of the log or of the node's conditions, and can't until the next tick.
    pub(crate) awaits_news: bool,
    /// Whether switching the node off now would make an effect run again.
    pub(crate) runs_effects: bool,
    /// Whether it saves each turn for good, and no actor that can run has shown turns which it hasn't logged.
    pub(crate) has_caught_up: bool,
    pub(crate) next_alarm: Option<WallTime>,
    pub(crate) unstored: Unstored,
}

impl Summary {
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            awake: self.awake + other.awake,
            actors: self.actors + other.actors,
            tombstones: self.tombstones + other.tombstones,
            lasting: self.lasting + other.lasting,
            expects_turns: self.expects_turns || other.expects_turns,
            awaits_news: self.awaits_news || other.awaits_news,
            runs_effects: self.runs_effects || other.runs_effects,
            has_caught_up: self.has_caught_up && other.has_caught_up,
            next_alarm: self.next_alarm.into_iter().chain(other.next_alarm).min(),
            unstored: self.unstored.and(other.unstored),
        }
    }
}

/// What only a status needs.
pub(crate) struct Survey {
    pub(crate) head_count: HeadCount,
    pub(crate) has_saved_all: bool,
    pub(crate) memory: MemoryStatus,
    pub(crate) cpu_us: u64,
    pub(crate) hottest: Vec<(Address, u64)>,
    pub(crate) ranking: Ranking,
    pub(crate) overloaded: BTreeSet<Address>,
    pub(crate) backlog: u64,
    /// How many actors have parked inputs, and how many inputs those are.
    pub(crate) parked: (u64, u64),
    /// Whether results of visits wait for room in the log.
    pub(crate) awaits_log: bool,
    /// How many actors wait for the object store to give their images.
    pub(crate) waking: usize,
    pub(crate) unreadable_objects: Vec<String>,
    /// The first few actors whose tags this build can't derive.
    pub(crate) untagged: Vec<ActorId>,
    /// The actors whose life in quarantine has ended.
    pub(crate) outlived_quarantine: BTreeSet<Address>,
    pub(crate) moves: Vec<MoveStatus>,
    pub(crate) parked_move: Option<Parked>,
    /// What has long held up a shard that is leaving.
    pub(crate) obstacle: Option<String>,
}

impl Survey {
    pub(crate) fn and(mut self, other: Self) -> Self {
        self.head_count.actors += other.head_count.actors;
        self.head_count.asleep += other.head_count.asleep;
        self.head_count.tombstones += other.head_count.tombstones;
        self.has_saved_all &= other.has_saved_all;
        self.memory.waiting += other.memory.waiting;
        self.memory.waiting_for_players += other.memory.waiting_for_players;
        self.cpu_us += other.cpu_us;
        self.hottest.extend(other.hottest);
        self.hottest.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        self.hottest.truncate(HOTTEST);
        other.ranking.actors().iter().for_each(|actor| self.ranking.consider(actor));
        self.overloaded.extend(other.overloaded);
        self.backlog += other.backlog;
        self.parked = (self.parked.0 + other.parked.0, self.parked.1 + other.parked.1);
        self.awaits_log |= other.awaits_log;
        self.waking += other.waking;
        self.unreadable_objects.extend(other.unreadable_objects);
        self.untagged.extend(other.untagged);
        self.outlived_quarantine.extend(other.outlived_quarantine);
        self.moves.extend(other.moves);
        self.parked_move = self.parked_move.or(other.parked_move);
        self.obstacle = self.obstacle.or(other.obstacle);
        self
    }
}
