//! The `decant` command, against real node processes and a real etcd, with players at play.

mod command;
mod daily;
mod game;
mod recovery;
mod roll;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

macro_rules! trials {
    ($($case:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($case), || {
            // A cluster moves its thread to another network, so each gets a thread of its own.
            let ended = std::thread::spawn($case).join().map_err(|_| "it panicked")?;
            Ok(ended.map_err(|error| format!("{error:?}"))?)
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument == "--config") {
        return game::main();
    }
    let trials = trials![
        daily::an_actor_is_found_and_moved_and_its_node_drained,
        daily::an_interrupted_drain_goes_on_and_can_be_cancelled,
        daily::status_tells_of_an_outage_and_moves_are_refused,
        daily::a_stranger_can_neither_look_nor_drain,
        daily::a_development_cluster_says_that_it_keeps_one_copy,
        daily::credentials_are_made_once_and_sign_tokens,
        roll::every_node_is_restarted_and_no_player_notices,
        roll::a_failing_command_stops_the_roll,
        roll::the_death_of_a_bystander_stops_the_roll,
        roll::a_quarantine_is_a_problem_that_a_roll_can_be_told_to_overlook,
        recovery::etcd_is_lost_in_a_drain_and_rebuilt_from_the_nodes,
        recovery::a_node_that_died_with_etcd_must_be_named,
        recovery::nodes_that_restarted_after_the_loss_remember_enough,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
