//! What the host keeps for each actor that is awake.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_wire::Address;
use rustc_hash::FxHashMap;

use super::shard::Queue;
use crate::actor::{Actor, Chores, HeadStart, Mirror};
use crate::api::actors::Remedy;
use crate::api::tuning::snapshots::LONGEST_OWN_SAVE;
use crate::api::work::{JobId, Lane};
use crate::ids::{ActorId, Index, Range};
use crate::stored::{Image, Wake};
use crate::time::{Instant, WallTime};

pub(super) struct Slot {
    /// Absent while a worker has it, and until it is restored from the image.
    pub(super) actor: Option<Box<Actor>>,
    /// Known from its first visit on.
    pub(super) address: Option<Address>,
    /// Whether its state is in the log for good. See [`Host::save_all`](super::Host::save_all).
    pub(super) is_logged: bool,
    /// Always in step with the log, whatever a worker is doing.
    pub(super) image: Image,
    pub(super) status: Status,
    /// The work that waits for its next visit.
    pub(super) mail: Queue,
    pub(super) followed: Vec<u8>,
    pub(super) chores: Chores,
    /// What an operator has ordered, until a visit has done it.
    pub(super) remedy: Option<Remedy>,
    /// A copy of [`Actor::has_past_life`], because a busy actor is usually with a worker.
    pub(super) has_past_life: bool,
    /// The batch with its last entries, which its outputs wait for.
    pub(super) last_batch: Index,
    /// When its next timer is due by its own clock, and when that is on the agenda.
    pub(super) alarm: Option<(WallTime, Instant)>,
    /// The checkpoint that is to upload its changes.
    pub(super) dirty_for: Option<u32>,
    pub(super) is_in_catalog: bool,
    /// Set if it still sleeps, and is only here so that its image can be uploaded anew.
    pub(super) sleeps_until: Option<Wake>,
    pub(super) stay: Stay,
    pub(super) twin: Twin,
    /// Present once the actor has been sent to a target that needs its exports.
    pub(super) export: Option<Box<Export>>,
    pub(super) usage: Usage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Idle,
    /// It waits for a worker.
    Ready,
    Visited,
    /// Its large entries are going to the log, piece by piece.
    Writing,
    /// Its image is missing or unreadable. The reason is in [`Host::stopped`](super::Host).
    Lost,
}

/// Whether the actor may stay in memory for all of `sleep_after`. See `crowding`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stay {
    /// It has yet to become idle.
    New,
    /// It has become idle, and may stay until too many others have.
    Listed,
    /// It sleeps as soon as the store has it.
    CrowdedOut,
    /// It was needed again soon after it became idle, so it may stay.
    Regular,
}

/// A copy of a large replayed actor, which is saved in its place.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Twin {
    None,
    /// The actor's next visit gives the runtime state for it.
    Wanted,
    Saving(JobId),
    /// The twin could not reproduce the actor's state, so the actor itself must be saved.
    Failed,
}

#[derive(Default)]
pub(super) struct Export {
    pub(super) mirror: Option<Mirror>,
    /// For an actor that is exported only once: the job that reads its image in advance, and then
    /// what that found.
    pub(super) reader: Option<JobId>,
    pub(super) head_start: Option<HeadStart>,
    /// Whether a visit has begun in this move. One from before it knows nothing of this target.
    pub(super) was_visited: bool,
}

#[derive(Debug, Default)]
pub(super) struct Usage {
    /// Where its last visit in each lane ended, on that lane's virtual clock.
    pub(super) virtual_ends: [Duration; Lane::ALL.len()],
    pub(super) last_visit: Duration,
    /// How many visits in a row have ended with messages left.
    pub(super) visits_behind: u32,
    /// How many visits in a row have had a slow turn.
    pub(super) slow_visits: u32,
    /// The time of its longest recent turn. It halves with each visit.
    pub(super) slowness: Duration,
    pub(super) save_time: Duration,
    /// The shortest time that a save has taken in this sweep.
    pub(super) quickest_save: Option<Duration>,
    /// How long restoring it from its image would take, and the same from the object store's.
    pub(super) restore_time: Duration,
    pub(super) unstored_time: Duration,
    pub(super) turns_this_sweep: u32,
    pub(super) time_this_sweep: Duration,
    pub(super) idle_sweeps: u32,
    /// How many of its last entries in a row did nothing but age its absent sessions.
    pub(super) ageings: u32,
}

impl Slot {
    pub(super) fn new(image: Image) -> Self {
        Self {
            actor: None,
            address: None,
            is_logged: false,
            image,
            status: Status::Idle,
            mail: Queue::default(),
            followed: Vec::new(),
            chores: Chores::default(),
            remedy: None,
            has_past_life: false,
            last_batch: Index::default(),
            alarm: None,
            dirty_for: None,
            is_in_catalog: false,
            sleeps_until: None,
            stay: Stay::New,
            twin: Twin::None,
            export: None,
            usage: Usage::default(),
        }
    }

    /// The actor, if nothing is being done with it or waits to be.
    pub(super) fn idle_actor(&self) -> Option<&Actor> {
        self.actor.as_deref().filter(|_| self.status == Status::Idle)
    }

    /// Whether saving it takes so long that its players would notice.
    pub(super) fn is_dear_to_save(&self) -> bool {
        self.usage.save_time > LONGEST_OWN_SAVE
    }

    /// Whether its state goes to the target of a move only once, when it has stopped.
    pub(super) fn is_slow_to_export(&self) -> bool {
        self.export.is_some() && self.is_dear_to_save()
    }

    /// Whether the target of a move may have turns of it that it can't replay.
    pub(super) fn owes_export(&self) -> bool {
        let Some(export) = &self.export else { return false };
        let is_ahead = self.actor.as_ref().is_none_or(|actor| actor.is_ahead());
        self.sleeps_until.is_none() && export.mirror.as_ref().map_or(is_ahead, Mirror::is_behind)
    }

    /// Whether the actor was made here, and has had no visit yet.
    pub(super) fn is_new(&self) -> bool {
        self.address.is_none() && self.actor.is_some()
    }

    /// Whether a visit would have anything to do, timers aside.
    pub(super) fn has_work(&self) -> bool {
        let of_actor =
            |actor: &Actor| actor.halt().is_none() && (actor.waiting() > 0 || actor.needs_replay());
        !self.mail.envelopes().is_empty()
            || !self.followed.is_empty()
            || self.remedy.is_some()
            || self.chores != Chores::default()
            || self.actor.as_deref().map_or(self.sleeps_until.is_none(), of_actor)
    }
}

/// The slots of the awake actors. They are indexed by hash, because every message looks up its
/// actor, and also in the order of ids, for moves and sweeps.
#[derive(Default)]
pub(super) struct Slots {
    by_id: FxHashMap<ActorId, Box<Slot>>,
    order: BTreeSet<ActorId>,
}

impl Slots {
    pub(super) fn len(&self) -> usize {
        self.order.len()
    }

    pub(super) fn get(&self, id: ActorId) -> Option<&Slot> {
        self.by_id.get(&id).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, id: ActorId) -> Option<&mut Slot> {
        self.by_id.get_mut(&id).map(Box::as_mut)
    }

    pub(super) fn ids(&self, range: Range) -> impl Iterator<Item = ActorId> {
        self.order.range(range.ids()).copied()
    }

    pub(super) fn within(&self, range: Range) -> impl Iterator<Item = (ActorId, &Slot)> {
        self.ids(range).map(|id| (id, &*self.by_id[&id]))
    }

    pub(super) fn insert(&mut self, id: ActorId, slot: Slot) {
        assert!(self.order.insert(id), "{id} is awake twice");
        self.by_id.insert(id, Box::new(slot));
    }

    pub(super) fn remove(&mut self, id: ActorId) -> Option<Box<Slot>> {
        self.order.remove(&id);
        self.by_id.remove(&id)
    }

    /// Frees the capacity that removed actors have left unused.
    pub(super) fn shrink(&mut self) {
        if self.by_id.capacity() > 8 * self.len() {
            self.by_id.shrink_to(2 * self.len());
        }
    }
}
