//! One node: `scenario-node GAME --config FILE`, or the usual arguments for the first game.

use std::process::ExitCode;

use decant_e2e::game;

fn main() -> Result<ExitCode, decant::NodeError> {
    match &std::env::args().collect::<Vec<_>>()[..] {
        [_, name, flag, file] if flag == "--config" => {
            game(name).expect("the name of a game").run(file).map(|()| ExitCode::SUCCESS)
        }
        _ => Ok(game("arcade-1").expect("the first game").main()),
    }
}
