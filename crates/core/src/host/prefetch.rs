//! [Fetches](crate::cache) what the next mail and the next reports of visits will need.

use super::Host;
use crate::actor::Report;
use crate::cache::prefetch;
use crate::ids::ActorId;

impl Host {
    pub(crate) fn prefetch_slots(&self, ids: impl Iterator<Item = ActorId>) {
        let slots = Vec::from_iter(ids.filter_map(|id| self.actors.get(id)));
        slots.iter().for_each(|slot| prefetch(*slot));
    }

    pub(crate) fn prefetch_reports<'a>(&self, reports: impl Iterator<Item = &'a Report> + Clone) {
        reports.clone().for_each(prefetch);
        for report in reports {
            report.actor.as_deref().into_iter().for_each(prefetch);
            report.outputs.iter().take(2).for_each(prefetch);
            report.entries.chunks(256).take(1).for_each(prefetch);
        }
    }
}
