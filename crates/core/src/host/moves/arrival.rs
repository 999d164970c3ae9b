//! A shard on its way in. Its actors are rebuilt as the records come, but run no turn until it is opened.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::actor::Visit;
use crate::api::errors::Halt;
use crate::api::tuning::turns::SMALL_BYTES;
use crate::api::warning::Warning;
use crate::api::work::MIGRATE;
use crate::host::actors::{Actors, Slot, State, Stopped};
use crate::ids::{ActorId, Range};
use crate::log::{Assembly, Piece};

pub(in crate::host) struct Arrival {
    pub(super) range: Range,
    /// Whether every state is loaded, because another build of the game saved it.
    checks_states: bool,
    assembly: Assembly,
    /// The chunk of the stream that records now come from.
    pub(in crate::host) chunk: u32,
    /// For each actor that has not caught up, two chunk numbers: the oldest that its current visit
    /// is applying, and the oldest that waits for its next visit.
    behind: BTreeMap<ActorId, [Option<u32>; 2]>,
}

impl Arrival {
    pub(super) fn new(range: Range, checks_states: bool) -> Self {
        let (assembly, behind) = Default::default();
        Self { range, checks_states, assembly, chunk: 0, behind }
    }

    /// Returns the whole payload, if this was its last piece.
    pub(in crate::host) fn assemble(&mut self, piece: &Piece) -> Option<Bytes> {
        self.assembly.add(piece)
    }

    pub(in crate::host) fn lacks_pieces(&self) -> bool {
        !self.assembly.is_empty()
    }

    /// Has an actor catch up with its image, which `entries` were just added to.
    pub(in crate::host) fn follow(&mut self, actors: &mut Actors, id: ActorId, entries: Bytes) {
        let Some(slot) = actors.get_mut(id).filter(|it| is_followable(it)) else { return };
        if slot.actor.is_some() || slot.state() == State::Visited {
            slot.followed.push(entries);
        }
        self.behind.entry(id).or_default()[1].get_or_insert(self.chunk);
        actors.make_ready(id);
    }

    pub(in crate::host) fn equip(&mut self, id: ActorId, slot: &Slot, visit: &mut Visit) {
        // Loading the state now proves that this version can read it, and keeps the load from
        // delaying a large actor's first turn.
        visit.chores.load = self.checks_states || slot.image.bytes() > SMALL_BYTES;
        if let Some([visited, next]) = self.behind.get_mut(&id) {
            *visited = visited.or(next.take());
        }
    }

    pub(in crate::host) fn note_followed(&mut self, id: ActorId) {
        match self.behind.get_mut(&id) {
            Some([visited, Some(_)]) => *visited = None,
            _ => self.forget(id),
        }
    }

    /// Waits for the actor no longer.
    pub(in crate::host) fn forget(&mut self, id: ActorId) {
        self.behind.remove(&id);
    }

    /// The oldest chunk that some actor has yet to apply.
    pub(in crate::host) fn oldest_unfollowed(&self) -> Option<u32> {
        self.behind.values().flatten().flatten().min().copied()
    }

    /// Why an actor can't run here, leaving out those that couldn't at the source.
    pub(in crate::host) fn unfit(
        &self,
        actors: &Actors,
        excused: &BTreeSet<ActorId>,
        may_wait: impl Fn(&Stopped) -> bool,
    ) -> Option<Warning> {
        let mut unfit = actors.stopped_in(self.range).filter(|(id, it)| {
            let is_unfit = match it.why {
                _ if may_wait(it) => false,
                // A source of this version can't run it either, though it may not have noticed yet.
                Halt::WaitsForReader(_) | Halt::WaitsForRelease(_) => self.checks_states,
                // The source needs no migration. But no node at all may load, and that must not stop the roll of the fix.
                Halt::Closed(task) => task == MIGRATE && self.checks_states,
                Halt::Unreadable(_) | Halt::Broken(_) | Halt::TooManyParked => true,
            };
            is_unfit && actors.get(*id).is_some_and(is_followable) && !excused.contains(id)
        });
        unfit.next().map(|(id, it)| it.warning(id))
    }
}

fn is_followable(slot: &Slot) -> bool {
    slot.image.is_loaded() && !slot.is_lost()
}
