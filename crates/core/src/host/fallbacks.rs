//! Logs the unsaved turns of a real-time actor whose visit outlasts the time for its save.

use bytes::Bytes;

use super::Host;
use crate::api::work::{JobId, Lane};
use crate::context::Context;
use crate::jobs::JobResult;
use crate::log::Log;

impl Host {
    /// It takes only one in a tick, since all visits are late on a node that is short of CPU time.
    pub(super) fn write_a_fallback(&mut self, cx: &mut Context) -> Option<()> {
        let has_unsaved = |id| {
            self.actors.get(id).and_then(|it| it.unsaved.as_ref()).is_some_and(|it| !it.is_empty())
        };
        let (visit, id) = self.scheduler.take_one_past_its_save(cx, has_unsaved)?;
        let (slot, setup) = (self.actors.get(id)?, self.setup.clone());
        let actor = (slot.address.clone()?, slot.image.snapshot_bytes());
        let turns = slot.unsaved.clone()?;
        cx.spawn(Lane::Bulk, move |worker| {
            let entries = turns.into_fallback(actor, &setup, worker);
            entries.map_or(JobResult::Nothing, |it| JobResult::Fallback(visit, it))
        });
        Some(())
    }

    /// Drops it if its visit has ended since, or if the log has no room. Like the save that it stands for, it may
    /// use a disk's reserve. It has room for a state of one burst, beside one burst of others' turns.
    pub(crate) fn log_fallback(
        &mut self,
        cx: &Context,
        log: &mut Log,
        visit: JobId,
        entries: &[Bytes],
    ) {
        let bytes = log.uncommitted_bytes() + entries.iter().map(Bytes::len).sum::<usize>();
        let has_room = bytes <= 2 * cx.config.burst_bytes() && !log.has_exhausted_a_disk();
        if let Some(id) = self.scheduler.actor_of(visit).filter(|_| has_room) {
            entries.iter().for_each(|entry| self.write_whole(log, id, entry));
        }
    }
}
