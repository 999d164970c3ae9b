//! Decant's protocol, as state machines with no IO, clock or randomness of their own.
//!
//! A driver owns a [`Node`] and its [`Partition`]s, and talks to them as [`driver`] says. To read the rest, follow a message:
//! `gateway` → `host` → `actor` → `log`. Then `handoff`, which moves a shard, `placement`, which
//! decides to, and `recovery`, which does it for a dead node. `doors` moves the sockets, and
//! `cluster` is the directory's side.

pub mod admission;
pub mod api;
pub mod driver;
pub mod ids;
pub mod time;
pub mod version;

mod actor;
mod backup;
mod cache;
mod callbacks;
mod checkpoints;
mod cluster;
mod cold_storage;
mod context;
mod detours;
mod directory_updates;
mod doors;
mod encoding;
mod fair_lines;
#[cfg(test)]
mod formats;
mod front;
mod gateway;
mod handoff;
mod health;
mod hold_points;
mod host;
mod hosts;
mod jobs;
mod liveness;
mod load;
mod log;
mod mail;
mod node;
mod object_layout;
mod old_log;
mod partition;
mod partitions;
mod peer;
mod placement;
mod placer;
mod pool;
mod queue;
mod range_map;
mod recovery;
mod relays;
mod requests;
mod searches;
mod stop_record;

pub use front::{Ending as ForwarderEnding, Forwarder};
pub use hosts::{Batch, HostPartition, Orders};
pub use node::Node;
pub use old_log::OldLog;
pub use partition::Partition;

pub use backup::Pack;
