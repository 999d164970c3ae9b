//! The shapes of a game's states and messages, and which changes to them are safe.
//!
//! A [`Shape`] is traced from a type's `Deserialize`, so a game derives nothing more. A [`Schema`]
//! has the shape of each [`Part`] of one build. A cluster's [`History`] has every shape that it
//! ever admitted, and refuses a build that would lose or misread what those wrote. What shapes
//! can't show is caught value by value, by a [`Reader`].

mod compare;
mod history;
mod kept;
mod leaves;
mod order;
mod pairing;
mod piece;
mod reader;
mod schema;
mod shape;
mod trace;
mod trials;

pub use history::{Conflict, History, Record};
pub use reader::Reader;
pub use schema::{Part, Schema};
pub use shape::{Definition, Field, Format, Shape, Variant};
