//! The game that the audit plays. Its actors tell clients everything that they ran, so that it can
//! be judged from outside.

mod courier;
mod ledger;
mod shelf;
mod sleeper;

use std::sync::LazyLock;

use decant::Game;

/// One program plays every release of the game.
fn version() -> u32 {
    static VERSION: LazyLock<u32> = LazyLock::new(|| {
        std::env::var("AUDIT_VERSION")
            .map_or(1, |text| text.parse().expect("a version is a number"))
    });
    *VERSION
}

/// Ledgers and sleepers come in both kinds, and the key says which.
fn is_replayed(key: &str) -> bool {
    key.ends_with('r')
}

fn main() -> std::process::ExitCode {
    Game::new(version())
        .actor::<ledger::Ledger<false>>()
        .actor::<ledger::Ledger<true>>()
        .actor::<sleeper::Sleeper<false>>()
        .actor::<sleeper::Sleeper<true>>()
        .actor::<ledger::Spark>()
        .actor::<courier::Courier>()
        .actor::<shelf::Shelf>()
        .actor::<shelf::Jar>()
        .effect(ledger::work)
        .main()
}
