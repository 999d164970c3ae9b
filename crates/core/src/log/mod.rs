//! The turn log. No output of a turn leaves the node until two of three disks have the turn.
//!
//! - `writer` gathers this node's records into batches. A host gives it those in a `chunk` at a time.
//! - `replication` carries the batches of one segment to its replicas.
//! - `backfill` gives new replicas the old batches, if no checkpoint makes those needless.
//! - `chain` decides when to open a segment and when to drop the old ones, and `choice` who keeps
//!   it, as far as `seating` leaves room. `laggards` finds the replicas that are too slow. `proxy` lets that go on without the directory, for a replica that drains.
//! - `replica` is the other side: the segments on this node's disk. `reader` reads a log from those.
//! - `record` is what a batch is made of, and `copier` turns actors into records for another log.

mod backfill;
mod chain;
mod choice;
mod chunk;
mod copier;
pub(crate) mod format8;

mod laggards;
mod lease;
mod proxy;
mod reader;
mod record;
mod replica;
pub(crate) mod replication;
mod rounds;
mod seating;
mod writer;

pub(crate) use chain::Chain;
pub(crate) use chunk::{Chunk, ChunkNumber, LogStatus, Uncommitted};
pub(crate) use copier::Copier;

pub(crate) use proxy::Proxy;
pub(crate) use reader::{Reader, Source};
pub(crate) use record::{Assembly, INDEX_SEAL, Payload, Piece, Pieces, Record};
pub(crate) use replica::Replica;
pub(crate) use writer::Log;
