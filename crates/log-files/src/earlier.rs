//! A folder as an earlier release of Decant has left it.
//!
//! One frame of today's format would lock that release out, so none is written until the store is first used.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use decant_core::ids::{Index, NodeId};

use crate::{
    catalog::{Catalog, Place},
    folder::{BLOCK, Buffer, LogFile},
    frame,
    reader::{Miss, fetch},
};

/// The batches of such a folder. No file of theirs is used again until this is dropped.
#[derive(Default)]
pub struct EarlierBatches(BTreeMap<(NodeId, Index), (Arc<LogFile>, Place)>);

impl EarlierBatches {
    pub(crate) fn find(files: &[(Arc<LogFile>, usize)], catalog: &Catalog) -> Option<Self> {
        let mut buffer = Buffer::default();
        let formats = files.iter().filter_map(|(file, _)| {
            let block = buffer.blocks(BLOCK);
            file.read(0, block).ok().and_then(|()| frame::format(block))
        });
        formats.max().filter(|newest| *newest < frame::FORMAT)?;
        let batches = files.iter().flat_map(|(file, _)| {
            let within = catalog.within(file.id).into_iter();
            within.map(|(segment, index, place)| ((segment.writer, index), (file.clone(), place)))
        });
        Some(Self(batches.collect()))
    }

    /// Passes each sound batch of this writer's log to `take`, in order. Returns false if the disk refuses a read.
    pub fn read(&self, writer: NodeId, mut take: impl FnMut(Index, Bytes)) -> bool {
        let mut buffer = Buffer::default();
        for (&(_, index), (file, place)) in self.0.range((writer, Index(0))..=(writer, Index(!0))) {
            match fetch(file, &[*place], &mut buffer).remove(0) {
                Ok(batch) => take(index, batch),
                Err(Miss::Damaged) => {}
                Err(Miss::Refused) => return false,
            }
        }
        true
    }
}
