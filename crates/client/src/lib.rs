//! A Rust client for Decant, for players and backends.
//!
//! Each message runs once and in order, and each delivery arrives once and in order, through
//! drains and crashes. The caller sees only a delay, unless a crash [rewinds](Error::Rewound) a
//! real-time actor.
//!
//! ```no_run
//! use decant_client::{Client, Config, data, message};
//!
//! #[data]
//! struct Add { amount: u64 }
//! message!(Add, "add" => u64);
//!
//! # async fn play(token: String) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(Config::new(["wss://play.example.com"], token)).await?;
//! let counter = client.subscribe("counter/7".parse()?).await?;
//! println!("the total is {}", counter.ask(&Add { amount: 2 }).await?);
//! if let Some(add) = counter.next_push().await?.read::<Add>()? {
//!     println!("someone added {}", add.amount);
//! }
//! client.close().await?;
//! # Ok(()) }
//! ```
//!
//! [`Actor::watch`] keeps a [`Mirror`] of what an actor shows this client.
//! Where it matters whether an answer or a push came first, use [`Actor::ask_among_pushes`].
//!
//! [`polled`] is the same client for a game loop, which never waits.
//! [`session`] holds all of the protocol, for those who bring their own sockets.

// The player of the conformance scripts names this crate as its integration tests do.
#[cfg(test)]
extern crate self as decant_client;

#[cfg(feature = "tokio")]
mod client;
pub mod session;

#[cfg(feature = "tokio")]
pub use client::{
    Actor, Answer, Asked, Change, Client, Config, Error, Mirror, Push, Row, Status, TokenSource,
    polled,
};
#[doc(hidden)]
pub use decant_data;
pub use decant_data::{Data, Lenient, Opaque};
/// Makes a struct or an enum [`Data`], as a message and its reply must be. See `decant::data`.
pub use decant_data_macros::client_data as data;
pub use decant_wire::{Address, Code, Failure, TraceContext, message, typed::Message};
