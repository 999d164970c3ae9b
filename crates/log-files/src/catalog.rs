//! Where each batch of each replica is, and so which files are still needed.

use std::collections::BTreeMap;

use decant_core::ids::{Index, NodeId, SegmentId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    folder::{BLOCK, FileId},
    frame::{Holding, RECORD_BYTES},
    reader::SPAN_BYTES,
};

/// The most that is read from the disk for one page. A quiet log lies thinly among the batches of
/// busy ones, which are read along with it.
const PAGE_REACH_BYTES: usize = 8 << 20;

/// A batch on the disk.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    pub(crate) file: FileId,
    pub(crate) offset: usize,
    pub(crate) length: usize,
    /// Lets the batch be checked without reading the rest of its frame.
    checksum: u64,
}

impl Place {
    pub(crate) fn new(file: FileId, offset: usize, batch: &[u8]) -> Self {
        Self { file, offset, length: batch.len(), checksum: xxh3_64(batch) }
    }

    pub(crate) fn holds(&self, batch: &[u8]) -> bool {
        xxh3_64(batch) == self.checksum
    }

    pub(crate) fn end(&self) -> usize {
        self.offset + self.length
    }

    /// The bytes that the batch counts for. Never zero, so that an empty batch keeps its file too.
    pub(crate) fn weight(&self) -> usize {
        self.length + RECORD_BYTES
    }
}

struct Kept {
    first: Index,
    places: Vec<Place>,
    damaged: bool,
    trimmed: bool,
}

impl Kept {
    fn holding(&self) -> Holding {
        let Self { first, damaged, trimmed, .. } = *self;
        Holding { first, count: self.places.len() as u64, damaged, trimmed }
    }

    fn position(&self, index: Index) -> Option<usize> {
        index.0.checked_sub(self.first.0).map(|position| position as usize)
    }
}

/// The synced batches of all replicas that are not forgotten.
#[derive(Default)]
pub(crate) struct Catalog {
    replicas: BTreeMap<SegmentId, Kept>,
    needed: Needed,
    witnessed: BTreeMap<NodeId, Index>,
}

impl Catalog {
    pub(crate) fn witness(&mut self, writer: NodeId, committed: Index) {
        match committed {
            Index(0) => self.witnessed.remove(&writer),
            _ => self.witnessed.insert(writer, committed),
        };
    }

    pub(crate) fn witnessed(&self) -> impl Iterator<Item = (NodeId, Index)> {
        self.witnessed.iter().map(|(&writer, &committed)| (writer, committed))
    }

    /// Adds a replica that was found at the start.
    pub(crate) fn restore(&mut self, segment: SegmentId, held: Holding, places: Vec<Place>) {
        places.iter().for_each(|place| self.needed.add(place));
        let damaged = held.damaged || (places.len() as u64) < held.count;
        self.replicas
            .insert(segment, Kept { first: held.first, places, damaged, trimmed: held.trimmed });
    }

    /// Returns false, and does nothing, unless `index` is the replica's next.
    pub(crate) fn append(&mut self, segment: SegmentId, index: Index, place: Place) -> bool {
        let new = Kept { first: index, places: Vec::new(), damaged: false, trimmed: false };
        let replica = self.replicas.entry(segment).or_insert(new);
        let is_next = replica.position(index) == Some(replica.places.len());
        if is_next {
            replica.places.push(place);
            self.needed.add(&place);
        }
        is_next
    }

    /// Notes a batch's new place, unless its replica has been forgotten meanwhile.
    pub(crate) fn rewrite(&mut self, segment: SegmentId, index: Index, place: Place) {
        let Some(replica) = self.replicas.get_mut(&segment) else { return };
        let Some(old) = replica.position(index).and_then(|at| replica.places.get_mut(at)) else {
            return;
        };
        self.needed.remove(old);
        self.needed.add(&place);
        *old = place;
    }

    pub(crate) fn trim(&mut self, segment: SegmentId, checkpoint: Index) {
        let Some(replica) = self.replicas.get_mut(&segment) else { return };
        let Some(left) = replica.holding().trim(checkpoint) else { return };
        let freed = replica.places.drain(..replica.places.len() - left.count as usize);
        freed.for_each(|place| self.needed.remove(&place));
        (replica.first, replica.trimmed) = (left.first, left.trimmed);
    }

    pub(crate) fn forget(&mut self, segment: SegmentId) {
        if let Some(replica) = self.replicas.remove(&segment) {
            replica.places.iter().for_each(|place| self.needed.remove(place));
        }
    }

    /// Consecutive batches starting at `from`: one if it exists, and then up to `max_bytes`.
    pub(crate) fn page(&self, segment: SegmentId, from: Index, max_bytes: usize) -> &[Place] {
        let replica = self.replicas.get(&segment);
        let rest = replica
            .and_then(|replica| replica.places.get(replica.position(from)?..))
            .unwrap_or(&[]);
        let (mut bytes, mut reach, mut last) = (0, 0, None::<Place>);
        let fitting = rest.iter().take_while(|place| {
            let before = last.replace(**place).filter(|it| it.file == place.file);
            let gap = before.and_then(|it| place.offset.checked_sub(it.end()));
            bytes += place.length;
            reach += place.length + gap.map_or(BLOCK, |gap| gap.min(SPAN_BYTES));
            bytes <= max_bytes && reach <= PAGE_REACH_BYTES
        });
        &rest[..fitting.count().max(1).min(rest.len())]
    }

    pub(crate) fn holdings(&self) -> impl ExactSizeIterator<Item = (SegmentId, Holding)> {
        self.replicas.iter().map(|(&segment, replica)| (segment, replica.holding()))
    }

    /// The batches that are in `file`.
    pub(crate) fn within(&self, file: FileId) -> Vec<(SegmentId, Index, Place)> {
        let all = self.replicas.iter().flat_map(|(&segment, replica)| {
            let index = |at| Index(replica.first.0 + at as u64);
            replica.places.iter().enumerate().map(move |(at, &place)| (segment, index(at), place))
        });
        all.filter(|(_, _, place)| place.file == file).collect()
    }

    /// The weight of the batches that are in `file`.
    pub(crate) fn needed_bytes(&self, file: FileId) -> usize {
        self.needed.0.get(&file).copied().unwrap_or(0)
    }
}

/// The weight of the batches in each file that has any.
#[derive(Default)]
struct Needed(BTreeMap<FileId, usize>);

impl Needed {
    fn add(&mut self, place: &Place) {
        *self.0.entry(place.file).or_default() += place.weight();
    }

    fn remove(&mut self, place: &Place) {
        let bytes = self.0.get_mut(&place.file).expect("every place was added");
        *bytes -= place.weight();
        if *bytes == 0 {
            self.0.remove(&place.file);
        }
    }
}
