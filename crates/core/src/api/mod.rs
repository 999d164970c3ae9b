//! The words that the protocol shares with what drives it. The [`driver`](crate::driver) exchanges
//! them as events and actions.

pub mod aborts;
pub mod access;
pub mod actors;
pub mod backup;
pub mod beat;
pub mod calls;
pub mod client;
pub mod config;
mod data;
pub mod directory;
pub mod disk;
pub mod door;
pub mod dumps;
pub mod errors;
pub mod front;
pub mod game;
pub mod jobs;
pub mod link_credit;
pub mod listing;
pub mod objects;
pub mod observed;
pub mod once;
pub mod operator;
pub mod orders;
pub mod quoting;
pub mod strangers;
pub mod tags;
pub mod trust;
pub mod tuning;
pub mod views;
pub mod warning;
pub mod work;

pub use crate::encoding::{decode_from_peer, encode_for_peers, encode_into};
