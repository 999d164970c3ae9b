//! A shard on its way in. Its actors are rebuilt as the records come, but run no turn until it is opened.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use decant_wire::Address;

use crate::actor::{Replay, Visit};
use crate::api::errors::Halt;
use crate::api::tuning::turns::LARGE_BYTES;
use crate::api::warning::Warning;
use crate::host::actors::{Actors, Slot, State};
use crate::ids::{ActorId, Range};
use crate::log::{Assembly, Piece};

pub(in crate::host) struct Arrival {
    pub(super) range: Range,
    rebuild: Rebuild,
    assembly: Assembly,
    /// The chunk of the stream that records now come from.
    pub(in crate::host) chunk: u32,
    /// For each actor that has not caught up, two chunk numbers: the oldest that its current visit
    /// is applying, and the oldest that waits for its next visit.
    behind: BTreeMap<ActorId, [Option<u32>; 2]>,
}

/// How the actors of an arriving shard are rebuilt.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Rebuild {
    /// Whether their states come as exports, so that no turn is replayed.
    pub(crate) has_exports: bool,
    /// Whether every state is loaded, because another version of the game saved it.
    pub(crate) checks_states: bool,
}

impl Arrival {
    pub(super) fn new(range: Range, rebuild: Rebuild) -> Self {
        let (assembly, behind) = Default::default();
        Self { range, rebuild, assembly, chunk: 0, behind }
    }

    /// Returns the whole payload, if this was its last piece.
    pub(in crate::host) fn assemble(&mut self, piece: &Piece) -> Option<Bytes> {
        self.assembly.add(piece)
    }

    pub(in crate::host) fn lacks_pieces(&self) -> bool {
        !self.assembly.is_empty()
    }

    /// Has an actor catch up with its image, which `entries` were just added to.
    pub(in crate::host) fn follow(&mut self, actors: &mut Actors, id: ActorId, entries: &[u8]) {
        let Some(slot) = actors.get_mut(id).filter(|it| is_followable(it)) else { return };
        if slot.actor.is_some() || slot.state() == State::Visited {
            slot.followed.extend_from_slice(entries);
        }
        self.behind.entry(id).or_default()[1].get_or_insert(self.chunk);
        actors.make_ready(id);
    }

    pub(super) fn equip(&mut self, id: ActorId, slot: &Slot, visit: &mut Visit) {
        if self.rebuild.has_exports {
            visit.replay = Replay::Nothing;
        }
        // Loading the state now proves that this version can read it, and keeps the load from
        // delaying a large actor's first turn.
        visit.chores.load = self.rebuild.checks_states || slot.image.bytes() > LARGE_BYTES / 16;
        if let Some([visited, next]) = self.behind.get_mut(&id) {
            *visited = visited.or(next.take());
        }
    }

    pub(super) fn note_followed(&mut self, id: ActorId) {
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
        may_wait: impl Fn(&Address) -> bool,
    ) -> Option<Warning> {
        let mut unfit = actors.stopped_in(self.range).filter(|(id, it)| {
            let is_unfit = match it.why {
                Halt::WaitsForBuild(..) => false,
                Halt::WaitsForReader(_) if it.address.as_ref().is_some_and(&may_wait) => false,
                // A source of this version can't run it either, though it may not have noticed yet.
                Halt::WaitsForReader(_) => self.rebuild.checks_states,
                Halt::Unreadable(_) | Halt::Broken(_) => true,
            };
            is_unfit && actors.get(*id).is_some_and(is_followable) && !excused.contains(id)
        });
        unfit.next().map(|(id, it)| it.warning(id))
    }
}

fn is_followable(slot: &Slot) -> bool {
    slot.image.is_loaded() && !slot.is_lost()
}
