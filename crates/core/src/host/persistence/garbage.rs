//! What a host tells the collector of garbage in the object store.

use super::Storage;
use crate::host::actors::{Actors, Obstacle};
use crate::host::{Host, HostReport, InUse, Journal};
use crate::ids::ActorId;
use crate::object_layout::Extent;

impl Host {
    pub(crate) fn objects_in_use(&self) -> InUse {
        let unloadable = self.storage.unloadable_extents(&self.actors);
        InUse { objects: self.storage.catalog.objects().collect(), unloadable }
    }
}

impl Storage {
    pub(crate) fn report_released(&mut self, log: &mut Journal) {
        let released = self.catalog.take_released();
        if !released.is_empty() {
            log.report(HostReport::Released(released));
        }
    }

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
