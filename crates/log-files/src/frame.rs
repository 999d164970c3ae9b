//! The format on disk. A file is a run of frames, and each frame is one synced write.
//!
//! ```text
//! magic 8 | checksum 8 | length 4 | version 4 | disk 8 | number 8 | offset 8 | records | zeros
//! ```
//!
//! Integers are little-endian. `length` runs from the magic to the last record, and the checksum
//! from `length` to the same place. The first four fields stay as they are in every version. Frames
//! are numbered across all files, which is how old ones in a reused file are told from new ones.
//!
//! The first frame of a file begins with a [`Record::Holding`] for each replica. So the newest file
//! alone says what should be on the disk, and no file is kept for anything but its batches.

use decant_core::api::disk::READ_FORMATS;
use decant_core::ids::{DiskId, Index, NodeId, SegmentId};
use decant_core::version::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::BLOCK;

/// What each frame is stamped with. It is never above the cluster's version, or a node's first write would lock
/// out the release that it may have to go back to. The directory bars a build that can't read the batches.
pub(crate) const FORMAT: u32 = Version::OLDEST.0;
pub(crate) const HEADER_BYTES: usize = 48;
/// No record is longer than this, without its batch.
pub(crate) const RECORD_BYTES: usize = 40;
const MAGIC: &[u8; 8] = b"decantLG";
const CHECKED_FROM: usize = 16;

/// The unbroken run of batches that a replica has.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(crate) first: Index,
    pub(crate) count: u64,
    /// Whether batches may have been lost. It is stored so that a second restart doesn't hide that.
    pub(crate) damaged: bool,
    /// Whether `first` is a checkpoint, and the batches before it were freed.
    pub(crate) trimmed: bool,
}

impl Holding {
    pub(crate) fn empty(first: Index) -> Self {
        Self { first, count: 0, damaged: false, trimmed: false }
    }

    /// What is left without the batches before `checkpoint`, if it has that one.
    pub(crate) fn trim(self, checkpoint: Index) -> Option<Self> {
        let freed = checkpoint.0.checked_sub(self.first.0).filter(|freed| *freed < self.count)?;
        Some(Self { first: checkpoint, count: self.count - freed, trimmed: true, ..self })
    }
}

/// Encoded with postcard. A batch of `length` bytes follows those that have one.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Record {
    Holding(SegmentId, Holding),
    Append {
        segment: SegmentId,
        index: Index,
        length: usize,
    },
    /// An old batch, written again so that its file can be reused.
    Rewrite {
        segment: SegmentId,
        index: Index,
        length: usize,
    },
    Forget(SegmentId),
    Trim(SegmentId, Index),
    /// How far another node's log is committed. A file's first frame repeats the last of each, unless that is 0.
    Witness(NodeId, Index),
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Header {
    pub(crate) disk: DiskId,
    pub(crate) number: u64,
    /// Where the frame is in its file.
    pub(crate) offset: usize,
}

/// Builds a frame in memory that has room for it.
pub(crate) struct Builder<'a> {
    header: Header,
    blocks: &'a mut [u8],
    length: usize,
}

impl<'a> Builder<'a> {
    pub(crate) fn new(header: Header, blocks: &'a mut [u8]) -> Self {
        Self { header, blocks, length: HEADER_BYTES }
    }

    /// Returns where in the file `batch` will be.
    pub(crate) fn push(&mut self, record: Record, batch: &[u8]) -> usize {
        let room = &mut self.blocks[self.length..][..RECORD_BYTES];
        let start =
            self.length + postcard::to_slice(&record, room).expect("records are short").len();
        self.length = start + batch.len();
        self.blocks[start..self.length].copy_from_slice(batch);
        self.header.offset + start
    }

    pub(crate) fn finish(self) -> &'a [u8] {
        let Self { header, blocks, length } = self;
        let blocks = &mut blocks[..length.next_multiple_of(BLOCK)];
        blocks[length..].fill(0);
        blocks[..8].copy_from_slice(MAGIC);
        let short = u32::try_from(length).expect("a batch is far smaller than 4 GB");
        blocks[16..20].copy_from_slice(&short.to_le_bytes());
        blocks[20..24].copy_from_slice(&FORMAT.to_le_bytes());
        blocks[24..32].copy_from_slice(&header.disk.0.to_le_bytes());
        blocks[32..40].copy_from_slice(&header.number.to_le_bytes());
        blocks[40..48].copy_from_slice(&(header.offset as u64).to_le_bytes());
        seal(&mut blocks[..length]);
        blocks
    }
}

/// Fills in the checksum.
pub(crate) fn seal(frame: &mut [u8]) {
    let checksum = xxh3_64(&frame[CHECKED_FROM..]);
    frame[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
}

/// A frame that passed its checksum.
pub(crate) struct Frame<'a> {
    pub(crate) header: Header,
    /// Each record, with its batch and where that is in the file.
    pub(crate) records: Vec<(Record, &'a [u8], usize)>,
    /// Where the next frame would start.
    pub(crate) end: usize,
}

pub(crate) enum NotAFrame {
    Garbage,
    OtherVersion(u32),
}

/// Reads the frame at `offset` of a file's contents.
pub(crate) fn parse(file: &[u8], offset: usize) -> Result<Frame<'_>, NotAFrame> {
    let frame = checked(&file[offset..]).ok_or(NotAFrame::Garbage)?;
    match u32::from_le_bytes(field(frame, 20)) {
        known if READ_FORMATS.contains(&known) => decode(frame, offset).ok_or(NotAFrame::Garbage),
        other => Err(NotAFrame::OtherVersion(other)),
    }
}

fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let header = bytes.get(..HEADER_BYTES).filter(|header| header.starts_with(MAGIC))?;
    let length = u32::from_le_bytes(field(header, 16)) as usize;
    let frame = bytes.get(..length).filter(|_| length >= HEADER_BYTES)?;
    (xxh3_64(&frame[CHECKED_FROM..]) == u64::from_le_bytes(field(header, 8))).then_some(frame)
}

fn decode(frame: &[u8], offset: usize) -> Option<Frame<'_>> {
    // The disk put these blocks in the wrong place.
    if u64::from_le_bytes(field(frame, 40)) != offset as u64 {
        return None;
    }
    let disk = DiskId(u64::from_le_bytes(field(frame, 24)));
    let header = Header { disk, number: u64::from_le_bytes(field(frame, 32)), offset };
    let mut records = Vec::new();
    let mut rest = &frame[HEADER_BYTES..];
    while !rest.is_empty() {
        let (record, after) = postcard::take_from_bytes(rest).ok()?;
        let length = match record {
            Record::Append { length, .. } | Record::Rewrite { length, .. } => length,
            Record::Holding(..) | Record::Forget(_) | Record::Trim(..) | Record::Witness(..) => 0,
        };
        let batch;
        (batch, rest) = after.split_at_checked(length)?;
        records.push((record, batch, offset + frame.len() - after.len()));
    }
    Some(Frame { header, records, end: offset + frame.len().next_multiple_of(BLOCK) })
}

/// The format that a frame which begins with this block claims to have.
pub(crate) fn format(block: &[u8]) -> Option<u32> {
    block.starts_with(MAGIC).then(|| u32::from_le_bytes(field(block, 20)))
}

fn field<const N: usize>(header: &[u8], at: usize) -> [u8; N] {
    std::array::from_fn(|i| header[at + i])
}

#[test]
fn formats_of_frames_change_only_with_their_stamp() {
    let layout = decant_layouts::Layout::of(|it| _ = Record::deserialize(it.walker()).unwrap());
    // An earlier build would take an unknown record for damage.
    decant_layouts::pin(
        "frames",
        &layout,
        "stamp each frame that has a new record with its gate's version",
    );
}
