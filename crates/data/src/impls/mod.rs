//! [`Data`](crate::Data) for the types of std and of common crates.

mod lists;
mod maps;
mod scalars;
mod wrappers;
