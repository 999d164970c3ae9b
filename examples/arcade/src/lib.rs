//! A small game on Decant's public API: race the other players to the coins on a board.
//!
//! A client joins its own [`Player`] and asks to [play](player::Play). A [`Lobby`] gathers the
//! players who wait and sends them to a new [`Room`], which runs the match, reports the scores to
//! the players and ends. Lobbies and rooms both have [`chat`]. A player may ask a [`Coach`] for hints.

#![allow(missing_docs, reason = "the fields of messages are described with their types")]

pub mod chat;
pub mod coach;
pub mod lobby;
pub mod player;
pub mod room;

use decant::{Actor, Context, Game, data};

pub use crate::{coach::Coach, lobby::Lobby, player::Player, room::Room};

/// The whole game.
pub fn game() -> Game {
    Game::new(1).actor::<Player>().actor::<Lobby>().actor::<Room>().actor::<Coach>()
}

/// Where a turn ran. A real game has no use for it, but it lets a player watch a drain go by.
#[data]
#[derive(Debug, PartialEq, Eq)]
pub struct At {
    pub node: String,
    pub generation: u64,
}

impl At {
    /// Where this turn runs.
    pub fn turn(cx: &Context<impl Actor>) -> Self {
        Self { node: cx.node().into(), generation: cx.generation() }
    }
}
