//! Actors that move to another node, with their clients' connections, while messages keep arriving.
//!
//! A game links this library with its own actors into one binary, and every node runs that binary.
//! This is a whole one; run it with `--dev`:
//!
//! ```no_run
#![doc = include_str!("../examples/counter.rs")]
//! ```
//!
//! An [`Actor`] is a plain struct. It is named `KIND/KEY`, starts on its first message, and lives
//! until it [ends itself](Context::end). It handles one message at a time, in a *turn*. Each
//! message runs exactly once and in its sender's order, however often the actor moves. What a turn
//! sends leaves only when the turn is in the replicated log.
//!
//! # What a handler may do
//!
//! What a turn changes is logged, and a move or a recovery runs no handler again. So any Rust is safe in a
//! handler. A state or a message is made of [`#[data]`](macro@data) types, which can't lose a value. A turn
//! holds up its actor, so it should not wait:
//!
//! | instead of | use |
//! | --- | --- |
//! | sleeping | [`Context::after`], [`Context::every`] |
//! | a database, a file or an HTTP call | [`Context::effect`] |
//! | waiting for another actor | [`Context::ask`], or [`Context::ask_all`] for several |
//! | waiting for any of these before it answers | [`HandleLater`] |
//!
//! A large state belongs in a [`Map`], [`Set`], [`List`] or [`Blob`], where a turn costs only what it changes.
//! A fast match can choose [`REAL_TIME`](Actor::REAL_TIME): its answers and pushes wait for no log, and a
//! crash takes back its last moment. With [`HasView`], clients mirror a part of the state. With
//! [`TAGS`](Actor::TAGS), others can [find](Context::find) an actor by what it holds.
//!
//! A handler that panics fails that one message. Its sender is told, nothing that it sent leaves,
//! and the state is as before it. A refusal that the game expects is better off as a `Result` in
//! the [reply](Message::Reply).
//!
//! Nothing that an actor has accepted is dropped. A letter whose handler panics
//! [goes back](HandleUndelivered) with its body. A timer, an effect's result or a letter that can't
//! run is *parked* with its actor, shows in `decant status`, and runs once a build can run it.

#![forbid(unsafe_code)]

mod actor;
mod builtin;
mod context;
mod effect;
mod exposed;
#[cfg(test)]
mod formats;
mod game;
mod gathering;
mod inbox;
mod instance;
#[doc(hidden)]
pub mod internals;
mod later;
mod namesakes;
mod reference;
mod shapes;
mod state;
mod view;

pub use actor::{Actor, Create, Handle, HandleAnswer, HandleUndelivered};
pub use builtin::jobs::{Jobs, StartJob};
pub use context::{Backlogged, Context, Missed};
pub use decant_core::api::client::Presence;
pub use decant_core::api::game::{Client, OpenSession, Sender};
pub use decant_core::api::tags::{Found, Hit, Query, Tags};
pub use decant_core::ids::{EffectId, SessionId, TimerId};
pub use decant_data::{
    Blob, Data, Empty, Key, Lenient, List, Local, Map, Opaque, OpaqueValue, Set, Shared,
    collections,
};
#[doc = include_str!("data.md")]
pub use decant_data_macros::game_data as data;
pub use decant_node::Error as NodeError;
pub use decant_schema as schema;
pub use decant_wire::typed::Message;
pub use decant_wire::{Address, Code, Failure, message};
pub use effect::Job;
pub use fastrand::Rng;
pub use game::Game;
pub use gathering::{Gathering, Slot};
pub use inbox::Inbox;
pub use later::{Asker, HandleLater};
pub use reference::Ref;
pub use state::Saved;
pub use view::HasView;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/states.md")]
struct StatesPage;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/views.md")]
struct ViewsPage;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/groups.md")]
struct GroupsPage;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/tags.md")]
struct TagsPage;
