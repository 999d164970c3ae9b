//! The edge, as stock clients see it.

mod clients;
mod connections;
mod server;
