//! The actors of leaving shards whose states go to the target as [exports](Mirror).
//!
//! One that is quick to save is exported after each visit. Another is exported once, when it has stopped.
//! A real-time actor that runs ahead owes the target a save, and is asked for it in the same way.

use std::collections::BTreeMap;

use crate::actor::{Mirror, Report, Visit};
use crate::host::actors::{Actors, Slot};
use crate::ids::{ActorId, Range};

#[derive(Default)]
pub(in crate::host) struct Exports(BTreeMap<ActorId, Export>);

#[derive(Default)]
struct Export {
    mirror: Option<Mirror>,
    /// Whether a visit has begun in this move. One from before it knows nothing of this target.
    was_visited: bool,
}

impl Exports {
    /// Begins with an actor whose image has just gone to the target.
    pub(in crate::host) fn begin(&mut self, actors: &mut Actors, id: ActorId) {
        self.0.insert(id, Export::default());
        if actors.get(id).is_some_and(|slot| !slot.usage.is_slow_to_save()) {
            self.ask(actors, id);
        }
    }

    /// The mirrors are returned, since freeing them may take long.
    pub(in crate::host) fn end(&mut self, range: Range) -> Option<impl Send + use<>> {
        let ended: Vec<_> = self.0.extract_if(range.ids(), |_, _| true).collect();
        (!ended.is_empty()).then_some(ended)
    }

    pub(super) fn includes(&self, id: ActorId) -> bool {
        self.0.contains_key(&id)
    }

    /// Whether the target lacks turns of the actor, or may have some that it can't replay.
    fn is_owed(&self, id: ActorId, slot: &Slot) -> bool {
        if slot.unsaved.is_some() {
            return true;
        }
        let Some(export) = self.0.get(&id) else { return false };
        let is_ahead = slot.actor.as_ref().is_none_or(|actor| actor.is_ahead());
        !slot.is_asleep() && export.mirror.as_ref().map_or(is_ahead, Mirror::is_behind)
    }

    /// Has the actor exported, if it owes that. Returns whether it does.
    pub(in crate::host) fn ask(&self, actors: &mut Actors, id: ActorId) -> bool {
        let can_be_saved = actors.stopped(id).is_none();
        let owes = |slot: &&mut Slot| can_be_saved && self.is_owed(id, slot);
        let Some(slot) = actors.get_mut(id).filter(owes) else { return false };
        slot.chores.export = true;
        actors.make_ready(id);
        true
    }

    /// Asks for all exports that the target lacks, and returns the actors that owe them.
    pub(in crate::host) fn ask_all(&self, actors: &mut Actors, range: Range) -> Vec<ActorId> {
        let owing = actors.within(range).filter(|(id, slot)| self.is_owed(*id, slot));
        let mut owing: Vec<_> = owing.map(|(id, _)| id).collect();
        owing.retain(|id| self.ask(actors, *id));
        owing
    }

    pub(in crate::host) fn is_made(&self, id: ActorId, slot: &Slot) -> bool {
        // A quick actor is nearly always being visited, and each of its visits exports.
        !(slot.chores.export || slot.state().is_in_a_visit() && self.is_owed(id, slot))
    }

    pub(super) fn equip(&mut self, id: ActorId, slot: &Slot, visit: &mut Visit) {
        if let Some(export) = self.0.get_mut(&id) {
            (visit.mirror, export.was_visited) = (export.mirror.clone(), true);
            visit.chores.export |= !slot.usage.is_slow_to_save();
        }
    }

    /// Returns whether the visit has an export for the target.
    pub(super) fn take_report(&mut self, id: ActorId, report: &mut Report) -> bool {
        let Some(export) = self.0.get_mut(&id).filter(|it| it.was_visited) else { return false };
        export.mirror = report.mirror.take();
        !report.exported.is_empty()
    }
}
