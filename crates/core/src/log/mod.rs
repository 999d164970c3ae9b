//! The turn log: nothing that a turn did is seen until two of three disks have it.
//!
//! - `writer` gathers this node's records into batches, and holds outputs back until they commit.
//! - `replication` carries the batches of one segment to its replicas.
//! - `chain` decides when to open a segment and when to drop the old ones, and `choice` who keeps
//!   it. `proxy` lets that go on without the directory, for a replica that drains.
//! - `replica` is the other side: the copies on this node's disk.
//! - `record` is what a batch is made of, and `copier` turns actors into records for another log.

mod chain;
mod choice;
mod copier;
mod pace;
mod proxy;
mod record;
mod replica;
pub(crate) mod replication;
mod writer;

pub(crate) use chain::Chain;
pub(crate) use copier::{Copier, Image};
pub(crate) use pace::Urgency;
pub(crate) use proxy::{Proxy, ProxyMessage};
pub(crate) use record::{Assembly, Pieces, Record, encode_into};
pub(crate) use replica::{Evidence, Replica, Testimony, ToReplica};
pub(crate) use writer::Log;
