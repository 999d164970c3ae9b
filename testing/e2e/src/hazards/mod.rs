//! Actors that do what new games often do: read the clock, change a price, grow large or run slowly.
//!
//! Most take a parameter `R`. With `true` the kind is replayed, and with `false` its state is saved
//! after each turn.

pub mod arena;
pub mod board;
pub mod contest;
pub mod gambler;
pub mod guild;
pub mod hall;
pub mod purse;

use std::{fs, io::Write, path::Path};

use decant::Game;
use decant_harness::ledger::Ledger;

use self::{
    arena::Arena,
    board::Board,
    contest::Contest,
    gambler::Gambler,
    guild::{Guild, Member},
    hall::Hall,
    purse::Purse,
};

/// A version of the game, in which a purchase has this price.
pub fn game<const PRICE: u64>(version: u32) -> Game {
    let game = Game::new(version).actor::<Ledger>().actor::<Member>().effect(contest::publish);
    with_kinds::<true, PRICE>(with_kinds::<false, PRICE>(game))
}

fn with_kinds<const R: bool, const PRICE: u64>(game: Game) -> Game {
    game.actor::<Arena<R>>()
        .actor::<Board<R>>()
        .actor::<Contest<R>>()
        .actor::<Gambler<R>>()
        .actor::<Guild<R>>()
        .actor::<Hall<R>>()
        .actor::<Purse<R, PRICE>>()
}

/// Leaves a trace that no rollback removes, so that a test can count how often a handler ran.
fn append(path: &Path, text: &str) {
    let file = fs::File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).expect("the test's folder");
}
