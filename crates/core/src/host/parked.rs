//! Which actors have parked inputs, awake or asleep, and when those are tried again.

use super::Host;
use super::shard::Gate;
use crate::api::work::Quarantined;
use crate::ids::{ActorId, Range};

impl Host {
    /// The actors of this node's shards that have parked inputs, and how many each has.
    pub(crate) fn parked(&self) -> impl Iterator<Item = (ActorId, u32)> {
        let here = self.shards().filter(|shard| !matches!(shard.gate(), Gate::Handed));
        here.flat_map(|shard| self.agenda.parked(shard.record().range))
    }

    /// Has the actors in `range` try their parked inputs again.
    pub(super) fn retry_parked(&mut self, range: Range) {
        for (id, _) in self.agenda.parked(range).collect::<Vec<_>>() {
            self.retry_parked_of(id);
        }
    }

    /// Changes which handlers are in quarantine. What one that is freed couldn't run is tried again.
    pub(crate) fn set_quarantined(&mut self, all: Quarantined) {
        let before = self.setup.quarantined.iter();
        let freed = before.filter(|(actor, task)| all.get(*actor) != Some(task));
        for id in freed.map(|(actor, _)| self.setup.key.id_of(actor)).collect::<Vec<_>>() {
            self.retry_parked_of(id);
        }
        self.change_setup(|setup| setup.quarantined = all);
    }

    /// An actor that is with a worker may be parking an input just now, so it isn't asked whether
    /// it has any.
    fn retry_parked_of(&mut self, id: ActorId) {
        if let Some(slot) = self.slots.get_mut(id) {
            slot.chores.retry = true;
        } else if self.agenda.parked(Range::only(id)).next().is_none() {
            return;
        }
        self.ring(id);
    }
}
