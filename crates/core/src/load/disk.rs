//! What this node has given its disk to write, and what it has yet to give.

use std::collections::BTreeMap;

use crate::api::disk::DiskRequest;
use crate::ids::{Index, NodeId};

#[derive(Debug, Default)]
pub(crate) struct DiskQueue {
    /// These go with the next batch, so that they cost no sync of their own.
    witnessed: BTreeMap<NodeId, Index>,
}

impl DiskQueue {
    pub(crate) fn witness(&mut self, writer: NodeId, committed: Index) {
        self.witnessed.insert(writer, committed);
    }

    pub(crate) fn poll_witnessed(&mut self) -> Option<DiskRequest> {
        let (writer, committed) = self.witnessed.pop_first()?;
        Some(DiskRequest::Witness { writer, committed })
    }
}
