//! The game around the game: accounts that a payment webhook credits, a daily reset, and a leaderboard of a
//! million scores. `docs/patterns.md` explains it.

#![allow(missing_docs, reason = "the guide explains it")]

mod board;
mod player;

pub use board::{Board, Entry, Rank, Score, Top};
pub use player::{Credit, DAILY_ENERGY, NewDay, Play, Player, Register, Show};

pub fn game() -> decant::Game {
    decant::Game::new(1).actor::<Player>().actor::<Board>()
}
