//! State at rest in the object store.
//!
//! Every few seconds a node uploads the `image` of each actor that has changed, many to an object,
//! and notes in its `catalog` where each one is. That lets the log be trimmed and idle actors leave
//! memory. Objects never change, and count only once a log points to them. So the store needs no
//! conditional write, and what a deposed node uploads is only garbage for the `collector`.

mod catalog;
mod collector;
mod fetch;
mod image;
mod pack;
mod place;
mod proof;
mod references;
mod unreadable;

pub(crate) use catalog::Catalog;
pub(crate) use collector::{Collector, GarbageMessage};
pub(crate) use fetch::{Fetched, Fetcher};
pub(crate) use image::{Image, Parcel, Snapshot};
pub(crate) use pack::{Item, Object, Packer, Upload, unseal};
pub(crate) use place::{Extent, ObjectId, PREFIX, Place, Sleep, Wake};
pub(crate) use proof::{Proof, ProofMessage};
pub(crate) use references::References;
