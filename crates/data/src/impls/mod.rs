//! [`Data`](crate::Data) for the types of std and of common crates.

mod foreign;
mod lists;
mod maps;
mod scalars;
mod wrappers;

pub(crate) use lists::diff_elements;
pub(crate) use maps::{edit_map, edit_set, pair_by_key};
