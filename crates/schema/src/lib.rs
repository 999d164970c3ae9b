//! Which changes to a game's states and messages are safe.
//!
//! A [`Schema`] has the [`Shape`] of each [`Part`] of one build. A cluster's [`History`] has every shape
//! that it ever admitted, and refuses a build that would lose or misread what those wrote.

pub mod clients;
mod compare;
mod history;
mod schema;
mod stored;
mod versions;

pub use decant_data::shape::{Definition, Field, Format, Shape, Variant};
pub use history::{Conflict, History, Record};
pub use schema::{Part, Schema};
pub use stored::RiskyStates;
