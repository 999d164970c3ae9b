//! Reads batches back, on a thread of its own so that no sync waits for a read.

use std::{
    io::ErrorKind,
    sync::{Arc, mpsc::Receiver},
};

use bytes::Bytes;
use decant_core::api::disk::{DiskEvent, ReadId};

use crate::{
    Shared,
    catalog::Place,
    folder::{BLOCK, Buffer, LogFile},
};

/// Batches that lie this close together are fetched with one read.
pub(crate) const SPAN_BYTES: usize = 512 << 10;

/// Why a batch can't be had.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Miss {
    /// The disk gave other bytes, or the file ends before it.
    Damaged,
    /// The disk answered with an error, which may pass.
    Refused,
}

/// The batches of one page. Holding their files keeps those from being reused meanwhile.
pub(crate) struct Read {
    pub(crate) id: ReadId,
    pub(crate) runs: Vec<(Arc<LogFile>, Vec<Place>)>,
}

pub(crate) fn run(shared: &Shared, reads: Receiver<Read>) {
    let mut buffer = Buffer::default();
    for Read { id, runs } in reads {
        let batches = runs.into_iter().flat_map(|(file, run)| fetch(&file, &run, &mut buffer));
        let mut batches = batches.peekable();
        (shared.on_event)(match batches.peek() {
            Some(Err(Miss::Refused)) => DiskEvent::ReadFailed(id),
            _ => DiskEvent::Page(id, batches.map_while(Result::ok).collect()),
        });
    }
}

/// The batch at each place in `file`, if it can be read and passes its checksum.
pub(crate) fn fetch(
    file: &LogFile,
    mut places: &[Place],
    buffer: &mut Buffer,
) -> Vec<Result<Bytes, Miss>> {
    let mut batches = Vec::with_capacity(places.len());
    while let Some(first) = places.first() {
        let start = first.offset / BLOCK * BLOCK;
        let near = |place: &&Place| place.offset >= start && place.end() <= start + SPAN_BYTES;
        let span;
        (span, places) = places.split_at(1 + places[1..].iter().take_while(near).count());
        let blocks = buffer.blocks(span.iter().map(Place::end).fold(start, usize::max) - start);
        // After a short read the checksums tell which batches did arrive.
        let error = file.read(start, blocks).err();
        let is_refused = error.as_ref().is_some_and(|it| it.kind() != ErrorKind::UnexpectedEof);
        let miss = if is_refused { Miss::Refused } else { Miss::Damaged };
        for place in span {
            let batch = &blocks[place.offset - start..][..place.length];
            let good = place.holds(batch);
            if !good {
                let (file, offset) = (file.path.display(), place.offset);
                tracing::error!(%file, offset, ?error, "can't read a batch; check this disk");
            }
            batches.push(good.then(|| Bytes::copy_from_slice(batch)).ok_or(miss));
        }
    }
    batches
}
