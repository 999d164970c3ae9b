//! What this node has given its disk to write, and what it has yet to give.

use std::collections::BTreeMap;

use crate::api::config::Config;
use crate::api::disk::DiskRequest;
use crate::api::tuning::log::BATCH_OVERHEAD_BYTES;
use crate::ids::{Index, NodeId, SegmentId};

#[derive(Debug, Default)]
pub(crate) struct DiskQueue {
    /// The size of each batch that isn't synced yet, and their sum.
    unsynced: BTreeMap<(SegmentId, Index), usize>,
    bytes: usize,
    /// These go with the next batch, so that they cost no sync of their own.
    witnessed: BTreeMap<NodeId, Index>,
}

impl DiskQueue {
    pub(crate) fn note_append(&mut self, segment: SegmentId, index: Index, batch: &[u8]) {
        let bytes = batch.len() + BATCH_OVERHEAD_BYTES as usize;
        *self.unsynced.entry((segment, index)).or_default() += bytes;
        self.bytes += bytes;
    }

    pub(crate) fn note_sync(&mut self, segment: SegmentId, upto: Index) {
        let synced = self.unsynced.extract_if((segment, Index(0))..=(segment, upto), |_, _| true);
        self.bytes -= synced.map(|(_, bytes)| bytes).sum::<usize>();
    }

    /// Whether the disk is given no more batches for now. Their writers keep them.
    pub(crate) fn is_full(&self, config: &Config) -> bool {
        self.bytes > config.pool_bytes(config.tuning.log.disk_queue_bytes)
    }

    pub(crate) fn witness(&mut self, writer: NodeId, committed: Index) {
        self.witnessed.insert(writer, committed);
    }

    pub(crate) fn poll_witnessed(&mut self) -> Option<DiskRequest> {
        let (writer, committed) = self.witnessed.pop_first()?;
        Some(DiskRequest::Witness { writer, committed })
    }
}
