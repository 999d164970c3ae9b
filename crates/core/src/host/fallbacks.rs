//! Logs the unsaved turns of a real-time actor whose visit outlasts the time for its save.

use bytes::Bytes;

use super::{Host, Journal};
use crate::api::work::{JobId, Lane};
use crate::context::Context;
use crate::jobs::JobResult;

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

    pub(crate) fn log_fallback(
        &mut self,
        cx: &Context,
        log: &mut Journal,
        visit: JobId,
        entries: Vec<Bytes>,
    ) {
        self.writes.fallbacks.extend(entries.into_iter().map(|entry| (visit, entry)));
        self.advance_fallbacks(cx, log);
    }

    /// Logs their entries as the batches have room, and drops those whose visit has ended. Like the save that it
    /// stands for, a fallback may use a disk's reserve.
    pub(super) fn advance_fallbacks(&mut self, cx: &Context, log: &mut Journal) {
        while let Some((visit, entry)) = self.writes.fallbacks.pop_front() {
            let Some(id) = self.scheduler.actor_of(visit) else { continue };
            let is_in_burst = !log.is_within(cx.config.burst_bytes());
            if is_in_burst || !log.has_room_for_bulk() || log.has_exhausted_a_disk() {
                return self.writes.fallbacks.push_front((visit, entry));
            }
            self.write_at_once(log, id, entry);
            let is_whole = self.writes.fallbacks.front().is_none_or(|(next, _)| *next != visit);
            let label = self.actors.get(id).and_then(|it| it.unsaved.as_ref()?.label.as_ref());
            if is_whole && label.is_some() {
                self.storage.index.set(id, label);
            }
        }
    }
}
