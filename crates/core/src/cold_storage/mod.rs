//! State at rest in the object store.
//!
//! Every few seconds a node uploads the image of each actor that has changed, many to an object,
//! and notes in its `catalog` where each one is. That lets the log be trimmed and idle actors leave
//! memory. Objects never change, and count only once a log points to them. So the store needs no
//! conditional write, and what a deposed node uploads is only garbage for the `collector`.

mod blanking;
mod borrowing;
mod catalog;
mod collector;
pub(crate) mod delegates;
mod fetch;
mod proof;
mod references;
mod unreadable;
mod upload;

pub(crate) use borrowing::Borrowing;
pub(crate) use catalog::Catalog;
pub(crate) use collector::Collector;
pub(crate) use fetch::Fetcher;
pub(crate) use proof::Proof;
pub(crate) use references::References;
pub(crate) use upload::Upload;
