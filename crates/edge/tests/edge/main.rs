//! The edge, as stock clients see it.

mod autobahn;
mod clients;
mod connections;
mod entrance;
mod handshakes;
mod keepalive;
mod moves;
mod network;
mod paths;
mod presence;
mod proxies;
mod server;
