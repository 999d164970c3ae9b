//! A player may ask for more at once than a node keeps for it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use decant::Actor;
use decant_e2e::hazards::guild::{Member, Prompt};
use tokio::time::{sleep, timeout};

use crate::support::start;

const PATIENCE: Duration = Duration::from_secs(60);

/// Asks for 36 MB in answers of this size, three times as fast as a node sends them. One burst would be excused,
/// since it is made before anybody asks who is slow. Their actor moves once half of them have come.
fn fetch_much(bytes: usize) -> Result<()> {
    let (stage, member) = (start(3)?, Member::at("wordy"));
    stage.backend(&member)?.ask(Prompt::SetMotto("x".repeat(bytes)))?;
    let channel = Arc::new(stage.player("ann", &member)?.channel);

    let count = 36_000_000 / bytes;
    let ask = |number: usize| {
        let channel = channel.clone();
        stage.tasks().spawn(async move {
            sleep(Duration::from_secs(3).mul_f64(number as f64 / count as f64)).await;
            timeout(PATIENCE, channel.ask(&Prompt::Show)).await
        })
    };
    for (number, answer) in Vec::from_iter((0..count).map(ask)).into_iter().enumerate() {
        assert_eq!(stage.tasks().block_on(answer)???.motto.len(), bytes);
        if number == count / 2 {
            stage.displace(&member)?;
        }
    }
    Ok(())
}

#[test]
fn a_player_gets_hundreds_of_answers_that_are_too_much_to_keep_for_it() -> Result<()> {
    fetch_much(60_000)
}

#[test]
fn so_it_does_a_few_large_ones() -> Result<()> {
    fetch_much(1_000_000)
}
