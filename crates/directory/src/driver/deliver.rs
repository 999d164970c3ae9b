//! The one way by which snapshots and changes reach the protocol, from the watch or from a relay.
//!
//! Each is noted in the node's memory first, and none takes the view back or leaves a gap.

use std::collections::VecDeque;

use decant_core::api::directory::{DirectoryEvent, Position, Refresh, Update};

use super::{Shared, lock};
use crate::{
    lineage::{Lineage, Mark},
    memory::View,
    store::Snapshot,
};

/// How far the protocol has been told.
#[derive(Default)]
pub(super) struct Delivered {
    /// Absent before the first snapshot.
    last: Option<(Lineage, Position)>,
    /// The last request for a fresh view that was made, and the last that was met.
    pub(super) asked: Refresh,
    met: Refresh,
    /// Those between, oldest first, each with an era and a count that would meet it.
    refreshes: VecDeque<(Refresh, u64, u64)>,
}

impl Delivered {
    fn answer_refreshes(&mut self, shared: &Shared) {
        let Some((_, at)) = self.last else { return };
        let met = |(_, era, count): &(_, u64, u64)| *era == at.era && *count <= at.count;
        if let Some(newest) = self.refreshes.iter().rposition(met) {
            self.met = self.refreshes[newest].0;
            shared.emit(DirectoryEvent::Refreshed(self.met));
            self.refreshes.drain(..=newest);
        }
    }
}

impl Shared {
    /// The lineage and the position of the protocol's view.
    pub(super) fn delivered(&self) -> Option<(Lineage, Position)> {
        lock(&self.delivered).last.clone()
    }

    /// Returns false if a recovery has ended that lineage meanwhile.
    pub(super) fn deliver_snapshot(&self, lineage: Lineage, snapshot: Snapshot) -> bool {
        let Snapshot { head, revision, entries } = snapshot;
        let at = Position { era: lineage.id(), count: head.count, revision };
        let mut delivered = lock(&self.delivered);
        // A relay may have overtaken the read.
        if delivered.last.as_ref().is_some_and(|(_, it)| it.era == at.era && it.count > at.count) {
            return true;
        }
        let view = View { count: at.count, entries: entries.clone() };
        if !self.learn(&lineage, |memory| memory.note_view(view)) {
            return false;
        }
        self.emit(DirectoryEvent::Snapshot(at, entries.into_iter().collect()));
        delivered.last = Some((lineage, at));
        delivered.answer_refreshes(self);
        true
    }

    /// Drops an update that is old, leaves a gap, or is of another era.
    pub(super) fn deliver_update(&self, update: Update) {
        let mut delivered = lock(&self.delivered);
        let Some((lineage, at)) = &mut delivered.last else { return };
        if update.upto.era == at.era
            && (update.after..update.upto.count).contains(&at.count)
            && self.learn(lineage, |memory| memory.note_update(&update))
        {
            *at = update.upto;
            self.emit(DirectoryEvent::Changed(update));
            delivered.answer_refreshes(self);
        }
    }

    /// Takes what a probe has found, which began after `request` was made.
    pub(super) fn compare_with_head(&self, head: &Mark, request: Refresh) {
        let mut delivered = lock(&self.delivered);
        let era = head.lineage.id();
        let is_noted = delivered.refreshes.back().is_some_and(|it| (it.0, it.1) == (request, era));
        if request > delivered.met && !is_noted {
            delivered.refreshes.push_back((request, era, head.count));
            delivered.answer_refreshes(self);
        }
        match &delivered.last {
            Some((_, at)) if at.era != era => self.recovered.notify_waiters(),
            Some((_, at)) if at.count < head.count && self.gathering.borrow().is_none() => {
                self.emit(DirectoryEvent::Reached(head.count));
            }
            _ => {}
        }
    }
}
