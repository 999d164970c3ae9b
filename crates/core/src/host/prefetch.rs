//! [Fetches](crate::cache) what the next mail and the next reports of visits will need.

use super::Host;
use crate::actor::Report;
use crate::api::work::JobId;
use crate::cache::prefetch;
use crate::ids::ActorId;

impl Host {
    pub(crate) fn prefetch_slots(&self, ids: impl Iterator<Item = ActorId>) {
        ids.filter_map(|id| self.actors.get(id)).for_each(prefetch);
    }

    pub(crate) fn prefetch_reports<'a>(
        &self,
        reports: impl Iterator<Item = (JobId, &'a Report)> + Clone,
    ) {
        reports.clone().for_each(|(_, report)| prefetch(report));
        self.prefetch_slots(reports.clone().filter_map(|(job, _)| self.scheduler.actor_of(job)));
        for (_, report) in reports {
            prefetch(&report.players[..]);
            report.actor.as_deref().into_iter().for_each(prefetch);
            report.outputs.iter().take(2).for_each(prefetch);
            report.entries.chunks(256).take(1).for_each(prefetch);
        }
    }
}
