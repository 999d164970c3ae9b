//! One measure of how loaded the node is, and one pacer for what it copies or moves.
//!
//! `pressure` is how long the node's own work has lately had to wait. Deadlines on peers stretch
//! with it, and the `pace` of bulk work backs off when it rises, as far as a drain's `deadline`
//! allows. Recoveries, checkpoints and backups are not paced.
//!
//! `usage` measures the CPU time and memory that actors use, and `lasting` what they keep asleep.
//! `peers` has what the others use.
//! `vitals` measures how quick the machine is. `overload` says when players' work queues for too long.
//! `commit_interval` says how often the log commits, and `disk` what waits for the disk.

mod commit_interval;
mod deadline;
mod disk;
mod lasting;
mod overload;
mod pace;
mod peers;
mod pressure;
mod profile;
mod usage;
mod vitals;

pub(crate) use commit_interval::CommitInterval;
pub(crate) use deadline::Deadline;
pub(crate) use disk::DiskQueue;
pub(crate) use lasting::Lasting;
pub(crate) use overload::Overload;
pub(crate) use pace::{Holdings, Pace, PacedDrain, Urgency, Work};
pub(crate) use peers::{Cargo, Peers};
pub(crate) use pressure::Pressure;
pub(crate) use profile::Profile;
pub(crate) use usage::{Load, LoadMessage, Report};
pub(crate) use vitals::{Mean, Meter, Vitals};
