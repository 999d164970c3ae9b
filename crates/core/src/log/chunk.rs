//! What passes between the log and a host, which writes to it through a [journal](crate::host::Journal).

use std::collections::VecDeque;

use super::{Log, Record};
use crate::context::Context;
use crate::encoding::encode_into;
use crate::ids::{Generation, Index, Range};
use crate::object_layout::Records;
use crate::time::Instant;

/// Counts one host's chunks, from 1. A host doesn't know which batch will take a chunk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkNumber(pub(crate) u64);

/// Records that go into one batch together.
#[derive(Default)]
pub(crate) struct Chunk {
    pub(crate) records: Vec<u8>,
    /// A copy of the records that change the catalog, for the next checkpoint's index.
    pub(crate) changes: Records,
    /// The ranges that the records hold, each with its generation, or clear.
    pub(super) holds: Vec<(Range, Option<Generation>)>,
    /// Whether its batch must not wait for the commit interval.
    pub(crate) is_urgent: bool,
}

impl Chunk {
    pub(crate) fn with_room(bytes: usize) -> Self {
        Self { records: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub(crate) fn append(&mut self, record: &Record) {
        match *record {
            Record::Hold { range, generation } => self.holds.push((range, Some(generation))),
            Record::Clear(range) => self.holds.push((range, None)),
            _ => {}
        }
        if matches!(record, Record::Stored(..) | Record::Gone(_) | Record::Clear(_)) {
            record.add_to(&mut self.changes);
        }
        encode_into(&mut self.records, record);
    }
}

/// The log, as it was once it had taken some of a host's chunks.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct LogStatus {
    /// The size of all those.
    pub(crate) taken_bytes: usize,
    pub(crate) is_open: bool,
    pub(crate) lease_until: Instant,
    /// When the oldest batch will have waited for too long.
    pub(crate) stuck_at: Option<Instant>,
    pub(crate) open_bytes: usize,
    pub(crate) uncommitted_bytes: usize,
    /// Whether it has reached `log_limit_bytes`.
    pub(crate) is_too_long: bool,
    /// While a replica's disk is short of room, how much more it may take. That can be negative.
    pub(crate) disk_room: Option<i64>,
    pub(crate) has_exhausted_a_disk: bool,
}

impl LogStatus {
    /// Whether more has happened since then than that others have filled the log further.
    pub(crate) fn eases(self, then: Self) -> bool {
        let open_bytes = self.open_bytes.min(then.open_bytes);
        let uncommitted_bytes = self.uncommitted_bytes.min(then.uncommitted_bytes);
        Self { open_bytes, uncommitted_bytes, ..self } != then
    }
}

/// One host's chunks that the log has taken, and has yet to commit.
#[derive(Default)]
pub(crate) struct Uncommitted {
    chunks: VecDeque<(Index, ChunkNumber)>,
    /// The last that it has committed, with its batch.
    last: (Index, ChunkNumber),
    /// The size of all that it has ever taken.
    pub(crate) taken_bytes: usize,
}

impl Uncommitted {
    /// Moves a chunk's records to the log's next batch.
    pub(crate) fn add(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        number: ChunkNumber,
        chunk: &mut Chunk,
    ) {
        self.taken_bytes += chunk.records.len();
        self.chunks.push_back((log.join(cx, chunk), number));
    }

    pub(crate) fn contains(&self, chunk: ChunkNumber) -> bool {
        self.chunks.front().is_some_and(|(_, oldest)| *oldest <= chunk)
    }

    pub(crate) fn committed(&self) -> ChunkNumber {
        self.last.1
    }

    /// Returns the last chunk that is committed, with its batch.
    pub(crate) fn follow(&mut self, log: &Log) -> (Index, ChunkNumber) {
        let count = self.chunks.partition_point(|(batch, _)| *batch <= log.committed());
        self.last = self.chunks.drain(..count).next_back().unwrap_or(self.last);
        self.last
    }
}
