//! Works out what a data folder holds, trusting nothing but checksums.
//!
//! Only one frame is ever being written, so only the one with the highest number can be torn, and
//! nobody was told that it was synced. Any other that is needed and fails its checksum is damage.
//! An error from the disk is not, since it says nothing of what the file holds.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use decant_core::{
    api::disk::Inventory,
    ids::{DiskId, Index, SegmentId},
};

use crate::{
    OpenError,
    catalog::{Catalog, Place},
    folder::{BLOCK, Buffer, FileId, LogFile},
    frame::{self, Header, Holding, NotAFrame, Record},
};

/// What the folder held.
pub(crate) struct Found {
    pub(crate) disk: DiskId,
    pub(crate) catalog: Catalog,
    pub(crate) next_frame: u64,
    /// The file with the newest list of replicas. It must stay until there is a newer one.
    pub(crate) newest: Option<FileId>,
    /// The replicas that were forgotten while the disk took no writes.
    pub(crate) forgotten: Vec<SegmentId>,
    /// Why the disk refused to read a file, if it did. All else is then only a part of the truth.
    pub(crate) refusal: Option<String>,
    pub(crate) frames_lost: bool,
}

impl Found {
    pub(crate) fn inventory(&self) -> Inventory {
        let last = |held: Holding| Index(held.first.0.saturating_add(held.count)).previous();
        let trimmed = self.catalog.holdings().filter(|(_, held)| held.trimmed);
        Inventory {
            checkpoints: trimmed.map(|(segment, held)| (segment, held.first)).collect(),
            segments: self
                .catalog
                .holdings()
                .map(|(segment, held)| (segment, last(held)))
                .collect(),
            damaged: self.frames_lost || self.catalog.holdings().any(|(_, held)| held.damaged),
            unread: self.refusal.is_some(),
            witnessed: self.catalog.witnessed().collect(),
            ..Inventory::default()
        }
    }
}

/// A good frame, without the contents of its batches.
struct Summary {
    header: Header,
    file: FileId,
    records: Vec<(Record, Place)>,
}

#[derive(Default)]
struct Scan {
    frames: Vec<Summary>,
    /// Whether any file holds more than zeros.
    written: bool,
    refusal: Option<String>,
}

pub(crate) fn recover(
    files: &[(Arc<LogFile>, usize)],
    forgotten: Vec<SegmentId>,
    lacks_a_file: bool,
) -> Result<Found, OpenError> {
    let mut scan = Scan::default();
    let mut buffer = Buffer::default();
    for (file, size) in files {
        scan.read(file, buffer.blocks(*size))?;
    }
    let Scan { mut frames, written, refusal } = scan;

    // A batch's bytes could imitate a frame, and turn up among the leftovers in a reused file. But
    // a batch is never at the start of a file, and no client knows the disk's id.
    let surest = frames.iter().min_by_key(|it| (it.header.offset, Reverse(it.header.number)));
    let disk = surest.map_or_else(new_disk, |frame| frame.header.disk);
    frames.retain(|frame| frame.header.disk == disk);
    frames.sort_by_key(|frame| frame.header.number);
    frames.dedup_by_key(|frame| frame.header.number);

    let opening = frames.iter().rposition(|frame| frame.header.offset == 0);
    let recent = &frames[opening.unwrap_or(0)..];
    let gap = recent.windows(2).any(|pair| pair[1].header.number - pair[0].header.number > 1);
    let frames_lost = lacks_a_file || gap || (written && opening.is_none());

    let places = places(&frames);
    let mut catalog = Catalog::default();
    for (segment, held) in holdings(recent).into_iter().filter(|it| !forgotten.contains(&it.0)) {
        let indexes = (0..held.count).map_while(|at| held.first.0.checked_add(at));
        let run = indexes.map_while(|index| places.get(&(segment, Index(index))).copied());
        let held = Holding { damaged: held.damaged || frames_lost, ..held };
        catalog.restore(segment, held, run.collect());
    }
    for (record, _) in recent.iter().flat_map(|frame| &frame.records) {
        if let Record::Witness(writer, committed) = *record {
            catalog.witness(writer, committed);
        }
    }
    let next_frame = frames.last().map_or(0, |frame| frame.header.number.saturating_add(1));
    Ok(Found {
        disk,
        catalog,
        next_frame,
        newest: opening.map(|at| frames[at].file),
        forgotten,
        refusal,
        frames_lost,
    })
}

pub(crate) fn new_disk() -> DiskId {
    DiskId(getrandom::u64().expect("the kernel gives random numbers"))
}

impl Scan {
    fn read(&mut self, file: &LogFile, contents: &mut [u8]) -> Result<(), OpenError> {
        if let Err(error) = file.sync().and_then(|()| file.read(0, contents)) {
            tracing::error!(file = %file.path.display(), %error, "can't read a file of the log");
            self.refusal = Some(format!("can't read {}: {error}", file.path.display()));
            return Ok(());
        }
        self.written = self.written || contents.iter().any(|&byte| byte != 0);
        let mut offset = 0;
        while offset < contents.len() {
            match frame::parse(contents, offset) {
                Ok(frame) => {
                    let place = |(record, batch, at)| (record, Place::new(file.id, at, batch));
                    let records = frame.records.into_iter().map(place).collect();
                    self.frames.push(Summary { header: frame.header, file: file.id, records });
                    offset = frame.end;
                }
                Err(NotAFrame::OtherVersion(found)) if offset == 0 => {
                    return Err(OpenError::Version { path: file.path.clone(), found });
                }
                Err(_) => offset += BLOCK,
            }
        }
        Ok(())
    }
}

/// What each replica should have, going by the newest file.
fn holdings(recent: &[Summary]) -> BTreeMap<SegmentId, Holding> {
    let mut holdings = BTreeMap::new();
    for (record, _) in recent.iter().flat_map(|frame| &frame.records) {
        match *record {
            Record::Holding(segment, held) => drop(holdings.insert(segment, held)),
            Record::Append { segment, index, .. } => {
                let new = Holding::empty(index);
                let held = holdings.entry(segment).or_insert(new);
                if index.0.checked_sub(held.first.0) == Some(held.count) {
                    held.count = held.count.saturating_add(1);
                }
            }
            Record::Trim(segment, checkpoint) => {
                let trimmed = holdings.get(&segment).and_then(|held| held.trim(checkpoint));
                holdings.extend(trimmed.map(|held| (segment, held)));
            }
            Record::Rewrite { .. } | Record::Witness(..) => {}
            Record::Forget(segment) => drop(holdings.remove(&segment)),
        }
    }
    holdings
}

/// The newest place of every batch that can be read.
fn places(frames: &[Summary]) -> BTreeMap<(SegmentId, Index), Place> {
    let mut places = BTreeMap::new();
    for &(record, place) in frames.iter().flat_map(|frame| &frame.records) {
        if let Record::Append { segment, index, .. } | Record::Rewrite { segment, index, .. } =
            record
        {
            places.insert((segment, index), place);
        }
    }
    places
}
