//! [`Data`](crate::Data) for the types of std and of common crates.

mod foreign;
mod lists;
mod maps;
mod scalars;
mod wrappers;

#[cfg(feature = "chrono")]
pub(crate) use foreign::check_year;
pub(crate) use lists::{diff_elements, diff_words};
pub(crate) use maps::{edit_set, pair_by_key};

/// So many bytes of a string count as one element of a list, when a state is searched for large fields.
const BYTES_IN_AN_ELEMENT: usize = 16;
