//! A node's budget of memory, and who gets how much of it.

use std::time::Duration;

use super::{ms, variable};

variable! {
    Memory:
    /// Awake actors always get one part in this many of the usual budget, since they may not be what takes the
    /// memory.
    parts_of_least_budget: u64 = 4, drawn from 4 => 512;
}

/// An awake actor takes about this many times its saved size: as saved bytes, as the game's structs, and as their
/// shadow. The budget counts saved bytes, so it is one part in this many of the node's memory.
pub const BYTES_PER_SAVED_BYTE: u64 = 3;
/// The budget follows the process's measured size, so that one part in this many of its memory stays free.
/// It grows by half at most.
pub(crate) const SPARE_PARTS: u64 = 8;
/// The budget is shared out in this many parts. The last is kept for players, and the one before it for the work that
/// others wait for. Idle actors may take one, and so may those that are on their way into memory.
pub(crate) const BUDGET_PARTS: u64 = 16;
/// Sleepers' rows and tags may take so many of those parts, which with the least budget come to the largest.
pub(crate) const LASTING_PARTS: u64 = 20;
/// Imports and drains fill only so many, since no two nodes get quite the same.
pub(crate) const PLANNED_PARTS: u64 = 18;
/// Tags give way to rows once both are one part in this many beyond their limit. A host then looks at so many rows
/// in a tick.
pub(crate) const PARTS_OF_SLACK: u64 = 64;
pub(crate) const ROWS_PER_TICK: usize = 2048;
/// A kind with at most one part in this many of the tags keeps its own for longer, so that its queries stay complete.
pub(crate) const PARTS_OF_FEW_TAGS: u64 = 16;
/// A recovery reads so many objects of an index at once. Together they have about the least budget.
pub(crate) const INDEXES_AT_ONCE: usize = 8;
/// A full catalog has about 40 such pieces. Each waits one part in this many of `erase_within` at most, and so all an eighth.
pub(crate) const PARTS_FOR_A_PIECE: u32 = 320;
/// What a row of the catalog counts for, with its share of a checkpoint's index, and what its timer adds.
pub(crate) const ROW_BYTES: (u64, u64) = (48, 128);
/// How many sleepers whose timers are due may wait in line. The others stay on the agenda, which takes less memory.
pub(crate) const TIMERS_IN_LINE: usize = 256;
/// A deduplicator keeps answers up to one part in this many of what is free for new work.
pub(crate) const PARTS_TO_KEEP: u64 = 16;
/// It may always keep this much, so that an operator can give orders to a full node.
pub(crate) const LEAST_KEPT_BYTES: u64 = 16 << 10;
/// Work that keeps to a pace is let in this often.
pub(crate) const PACE_STEP: Duration = ms(2);
/// Its pace is halved at each tick with pressure, and doubled after so many without.
pub(crate) const TICKS_TO_SPEED_UP: u32 = 5;
