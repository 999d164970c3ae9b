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
//! # The rule for handlers
//!
//! A node rebuilds an actor from its saved state by running its later turns again. So a handler
//! must depend on nothing but its state, its message and its [`Context`], and do nothing but
//! through them.
//!
//! | instead of | use |
//! | --- | --- |
//! | the system's clock or randomness | [`Context::now`], [`Context::random`] |
//! | `HashMap` and `HashSet`, whose order differs between runs | `BTreeMap` and `BTreeSet` |
//! | sleeping | [`Context::after`], [`Context::every`] |
//! | a database, a file or an HTTP call | [`Context::effect`] |
//! | waiting for another actor | [`Context::ask`] |
//!
//! The [`testing`] module checks the rule on every turn of a unit test.
//!
//! A handler that panics fails that one message. Its sender is told, nothing that it sent leaves,
//! and the state is as before it. A refusal that the game expects is better off as a `Result` in
//! the [reply](Message::Reply).

mod actor;
mod context;
mod effect;
mod game;
mod inbox;
mod instance;
mod reference;
mod state;
pub mod testing;

pub use actor::{Actor, Handle, HandleAnswer};
pub use context::{Backlogged, Context};
pub use decant_core::api::game::{Client, Sender};
pub use decant_core::ids::{EffectId, SessionId, TimerId};
pub use decant_node::Error as NodeError;
pub use decant_wire::typed::Message;
pub use decant_wire::{Address, Code, Failure, message};
pub use effect::Job;
pub use fastrand::Rng;
pub use game::Game;
pub use inbox::Inbox;
pub use reference::Ref;
pub use state::Saved;
