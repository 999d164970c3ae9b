//! The game that the audit plays. Its actors tell clients everything that they ran, so that it can
//! be judged from outside.

mod account;
mod chest;
mod courier;
mod heirlooms;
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

/// Whether this release has the change of this name.
fn has_change(name: &str) -> bool {
    static CHANGE: LazyLock<String> =
        LazyLock::new(|| std::env::var("AUDIT_CHANGE").unwrap_or_default());
    *CHANGE == name
}

/// The last letter of a ledger's key says which kind it is.
fn is_shared(key: &str) -> bool {
    key.ends_with('r')
}

/// A *match* is a real-time ledger.
fn is_match(key: &str) -> bool {
    key.ends_with('m')
}

fn main() -> std::process::ExitCode {
    heirlooms::add_to(Game::new(version()))
        .actor::<ledger::Ledger<{ ledger::STD }>>()
        .actor::<ledger::Ledger<{ ledger::SHARED }>>()
        .actor::<ledger::Ledger<{ ledger::REAL_TIME }>>()
        .actor::<sleeper::Sleeper>()
        .actor::<ledger::Spark>()
        .actor::<courier::Courier>()
        .actor::<chest::Chest>()
        .actor::<account::Account>()
        .actor::<shelf::Shelf>()
        .actor::<shelf::Jar>()
        .effect(ledger::work)
        .main()
}
