//! What a host tells the collector of garbage in the object store.

use super::Storage;
use crate::host::actors::{Actors, Obstacle};
use crate::host::{Host, HostReport, Journal};
use crate::ids::ActorId;
use crate::object_layout::{Extent, ObjectId};

impl Host {
    /// How many bytes of each object its catalog uses.
    pub(crate) fn objects_in_use(&self) -> impl Iterator<Item = (ObjectId, u64)> {
        self.storage.catalog.objects()
    }

    pub(crate) fn unloadable_extents(&self) -> Vec<(ActorId, Extent)> {
        self.storage.unloadable_extents(&self.actors)
    }
}

impl Storage {
    pub(crate) fn report_released(&mut self, log: &mut Journal) {
        let released = self.catalog.take_released();
        if !released.is_empty() {
            log.report(HostReport::Released(released));
        }
    }

    /// The extents that no compaction can upload anew, since some object of their actor is lost or unreadable.
    fn unloadable_extents(&self, actors: &Actors) -> Vec<(ActorId, Extent)> {
        let stuck = actors
            .blocked_by(Obstacle::Fetching)
            .filter(|id| self.fetches_in_vain(*id))
            .chain(actors.blocked_by(Obstacle::Lost));
        stuck
            .filter_map(|id| Some((id, self.catalog.get(id)?)))
            .flat_map(|(id, place)| Vec::from_iter(place.extents().map(|extent| (id, extent))))
            .collect()
    }
}
