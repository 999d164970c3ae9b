//! The data model of a game's states and messages.
//!
//! A type is [`Data`] only if each of its values comes back equal from its bytes. So nothing is read
//! back or checked after a turn. The log gets a [`patch`] against the state of the last good turn.

#[doc(hidden)]
pub mod cache;
mod carried;
pub mod codec;
pub mod collections;
#[doc(hidden)]
pub mod derived;
mod error;
mod fold;
pub mod header;
mod impls;
pub mod item;
mod local;
mod model;
mod opaque;
pub mod patch;

mod shadowed;
pub mod shape;
mod tree;

pub use collections::{Blob, List, Map, Set, Shared};
/// Makes a struct or an enum [`Data`]. See `decant::data`.
pub use decant_data_macros::data;
pub use error::{Error, Result};
pub use fold::fold;
pub use local::Local;
pub use model::{Data, Empty, Key};
pub use opaque::{Lenient, Opaque, OpaqueValue};

pub use shadowed::{Frozen, Shadowed};
