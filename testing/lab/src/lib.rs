//! The lab: real clusters on one machine, with load, faults and a checker. It sees a cluster only
//! as clients and operators do. `testing/lab/README.md` is the guide.
//!
//! The harness starts and breaks the clusters. [`run`] plays a [`workload`] on one: the
//! clients of `load` talk to the actors of `game`, `check` judges what they saw, and [`report`]
//! sums it up. [`floor`] times the same traffic without Decant. [`figures`] writes the benchmarks.
//! [`distributed`] plays a workload across separate machines, and [`push`] loads a cluster that
//! something else has started.

mod check;
pub mod distributed;
pub mod figures;
pub mod floor;
mod game;
mod load;
pub mod push;
pub mod report;
pub mod run;
pub mod soak;
pub mod workload;

use std::process::ExitCode;

use decant_harness::{clock, cluster};

/// The version of the game that a cluster starts with.
const FIRST_VERSION: u32 = 1;
const VERSION_FLAG: &str = "--game-version";

/// What comes before `--config FILE` for a node that runs a later version of the game.
fn version_arguments(version: u32) -> [String; 2] {
    [VERSION_FLAG.into(), version.to_string()]
}

/// The lab starts its own binary again for each node and each generator, so `main` calls this
/// first. In such a process it returns the exit code, once its part is played.
///
/// The nodes run what `game` gives for their version, with the workload's actors added.
pub fn play_part(game: fn(u32) -> decant::Game) -> Option<ExitCode> {
    // The names tell the parts apart in `top` and in profiles.
    let name = |name| nix::sys::prctl::set_name(name).unwrap_or_default();
    let argument = |nth| std::env::args().nth(nth);
    match argument(1)?.as_str() {
        "--config" => {
            name(c"decant-node");
            Some(game::with_test_actors(game(FIRST_VERSION)).main())
        }
        VERSION_FLAG => {
            name(c"decant-node");
            let game = game::with_test_actors(game(argument(2)?.parse().ok()?));
            Some(exit_code(game.run(argument(4)?).map_err(Into::into)))
        }
        "forward" => {
            name(c"decant-forward");
            let config = decant_node::ForwarderConfig::load(argument(3)?.as_ref());
            Some(exit_code(
                config.map_err(Into::into).and_then(|it| Ok(decant_node::forward(&it)?)),
            ))
        }
        load::GENERATOR_FLAG => {
            name(c"decant-load");
            Some(load::generate())
        }
        floor::SERVER_FLAG => Some(exit_code(floor::serve(std::env::args().next_back()?.as_ref()))),
        floor::CALLERS_FLAG => Some(exit_code(floor::call())),
        _ => None,
    }
}

fn exit_code(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}
