//! A node's HTTP API for operators, and a typed [`Client`] for it. See `docs/admin-api.md`.
//!
//! Any node serves any request: it passes one that concerns another node on to that node. The
//! [`Server`] starts no threads, and keeps answering while the node's event loop is stuck.

mod client;
mod error;
mod exchange;
mod messages;
mod metrics;
mod object_metrics;
mod orders;
mod problem;
mod server;
mod tls;
mod token;
mod turns;
mod warnings;

pub use client::Client;
pub use error::{ClientError, Error};
pub use messages::{
    BalancerSettings, BanOutcome, BanRequest, Banned, Checkup, Delay, Fleet, Quarantined, Report,
};
pub use metrics::Metrics;
pub use orders::{GivenOrder, Settlement};
pub use problem::Problem;
pub use server::{NodeHandle, Options, Reloader, Server, serve_forwarder};
pub use tls::{Tls, crypto_provider};
pub use token::{AdminToken, Scope};
pub use turns::{
    Cursor, HandlerName, HandlerUse, RunningEffect, Tail, Tails, Tally, Top, TopActor, TurnLine,
    Turns, Wait,
};
pub use warnings::LARGE_CLUSTER;
