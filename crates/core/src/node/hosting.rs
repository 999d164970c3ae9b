//! Passes records, commits and checkpoints between the host and the log.

use super::Node;
use crate::host::{HostReport, Shard};
use crate::ids::Index;
use crate::peer::store::{GarbageAnswer, GarbageQuestion};

impl Node {
    /// Gives the log the host's records, and then takes the host's reports and tells it how the log is.
    pub(super) fn hear_host(&mut self) {
        let Self { cx, log, journal, checkpoints, .. } = self;
        if let Some((number, chunk)) = journal.take_chunk() {
            checkpoints.add_changes(std::mem::take(&mut chunk.changes));
            std::mem::take(&mut chunk.is_urgent).then(|| log.hurry(cx));
            self.uncommitted.add(log, number, chunk);
        }
        for report in journal.take_reports() {
            match report {
                HostReport::Captured(items) => checkpoints.take_images(cx, items),
                HostReport::Noted => checkpoints.finish(log),
                HostReport::Released(objects) => checkpoints.retire(log, objects),
            }
        }
        self.tell_host_of_log();
    }

    pub(super) fn tell_host_of_log(&mut self) {
        self.journal.follow(self.log.status(&self.cx));
        if let Some(commit) = self.uncommitted.poll_commit(&self.log) {
            self.journal.commit(&mut self.cx, commit);
        }
    }

    /// Begins a checkpoint, if it is time, and returns whether it did. `wanted_from` is a batch that the log wants to be trimmed up to.
    pub(super) fn cut_checkpoint(&mut self, wanted_from: Option<Index>) -> bool {
        let Self { cx, log, journal, checkpoints, host, .. } = self;
        let unstored = host.unstored(cx);
        let is_due = checkpoints.is_due(cx, log, unstored, wanted_from);
        if is_due {
            let cut = host.cut(cx, journal, checkpoints.wants_catalog(cx, unstored));
            checkpoints.cut(cx, log, cut);
        }
        is_due
    }

    pub(super) fn answer_collector(&mut self, question: GarbageQuestion) -> Option<GarbageAnswer> {
        self.host.storage.report_released(&mut self.journal);
        self.hear_host();
        let Self { cx, log, checkpoints, host, .. } = self;
        match question {
            GarbageQuestion::Pin(round) => {
                checkpoints.pin(cx, log, host.shards().all(Shard::is_idle), round);
                Some(GarbageAnswer::Pinned(round))
            }
            GarbageQuestion::Collect(round) => {
                let unused = checkpoints.unpin(round)?.map(|object| (object, 0));
                let (objects, unloadable) = (host.objects_in_use(), host.unloadable_extents());
                Some(GarbageAnswer::InUse(round, unused.chain(objects).collect(), unloadable))
            }
            GarbageQuestion::Compact(objects) => {
                host.storage.compact(objects);
                None
            }
        }
    }
}
