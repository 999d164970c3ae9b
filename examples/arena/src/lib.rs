//! Parties queue up for a tug of war in real time, and players trade what they have won. `docs/matches.md` explains it.

#![allow(missing_docs, reason = "the guide explains it")]

mod party;
mod player;
mod queue;
mod trade;
mod tug;

pub use party::{Cancel, Invite, Party, Play};
pub use player::{Found, Items, Player, Show};
pub use queue::Queue;
pub use trade::{Offer, Settled, Trade};
pub use tug::{Field, Match, Pull};

pub fn game() -> decant::Game {
    let game = decant::Game::new(2).actor::<Player>().actor::<Party>().actor::<Queue>();
    game.actor::<Match>().actor::<Trade>()
}
