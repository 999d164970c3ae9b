//! The edge, as stock clients see it.

mod clients;
mod connections;
mod moves;
mod network;
mod proxies;
mod server;
