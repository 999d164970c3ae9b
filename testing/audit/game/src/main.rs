//! The game that the audit plays. Its actors tell clients everything that they ran, so that it can
//! be judged from outside.

mod ledger;
mod shelf;

use decant::Game;

fn main() -> std::process::ExitCode {
    Game::new(1)
        .actor::<ledger::Ledger>()
        .actor::<ledger::Spark>()
        .actor::<shelf::Shelf>()
        .actor::<shelf::Jar>()
        .effect(ledger::work)
        .main()
}
