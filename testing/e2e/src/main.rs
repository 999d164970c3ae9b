//! One node: `scenario-node GAME --config FILE`, or the usual arguments for the game that
//! `SCENARIO_GAME` names, by default the first.

use std::process::ExitCode;

use decant_e2e::game;

fn main() -> Result<ExitCode, decant::NodeError> {
    match &std::env::args().collect::<Vec<_>>()[..] {
        [_, name, flag, file] if flag == "--config" => {
            game(name).expect("the name of a game").run(file).map(|()| ExitCode::SUCCESS)
        }
        _ => {
            let name = std::env::var("SCENARIO_GAME").unwrap_or("arcade-1".into());
            Ok(game(&name).expect("the name of a game").main())
        }
    }
}
