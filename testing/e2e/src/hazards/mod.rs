//! Actors that do what new games often do: read the clock, change a price, grow large or run slowly.

pub mod arena;
pub mod board;
pub mod contest;
pub mod gambler;
pub mod guild;
pub mod hall;
pub mod purse;

use std::{fs, io::Write, path::Path};

use decant::{Game, List};
use decant_harness::ledger::Ledger;

use self::{
    arena::Arena,
    board::{Board, Entry},
    contest::Contest,
    gambler::Gambler,
    guild::{Guild, Member},
    hall::Hall,
    purse::Purse,
};

/// A version of the game, in which a purchase has this price.
pub fn game<const PRICE: u64>(version: u32) -> Game {
    let game = Game::new(version).actor::<Ledger>().actor::<Member>().effect(contest::publish);
    game.actor::<Arena>()
        .actor::<Board<Vec<Entry>>>()
        .actor::<Board<List<Entry>>>()
        .actor::<Contest>()
        .actor::<Gambler>()
        .actor::<Guild>()
        .actor::<Hall>()
        .actor::<Purse<PRICE>>()
}

/// Leaves a trace that no rollback removes, so that a test can count how often a handler ran.
fn append(path: &Path, text: &str) {
    let file = fs::File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).expect("the test's folder");
}
