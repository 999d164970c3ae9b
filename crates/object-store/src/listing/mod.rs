//! Listings that are whole, or fail.
//!
//! A recovery and a salvage take what a listing lacks for gone. The library's own listings leave out
//! what they couldn't read, so they are not used as they are.

pub(crate) mod bucket;
pub(crate) mod folder;

/// A key, and its object's size.
pub(crate) type Entry = (String, u64);
