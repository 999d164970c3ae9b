//! A player may ask for more at once than a node keeps for it.

use std::time::Duration;

use anyhow::{Context, Result};
use decant::Actor;
use decant_e2e::hazards::guild::{Member, Prompt};
use futures_util::future::try_join_all;

use crate::support::start;

/// Asks for 24 MB in answers of this size, all at once, while their actor moves.
fn fetch_at_once(bytes: usize) -> Result<()> {
    let (stage, member) = (start(3)?, Member::at("wordy"));
    stage.backend(&member)?.ask(Prompt::SetMotto("x".repeat(bytes)))?;
    let channel = stage.player("ann", &member)?.channel;

    let fetch = stage.tasks().spawn(async move {
        let asks = (0..24_000_000 / bytes).map(|_| channel.ask(&Prompt::Show));
        tokio::time::timeout(Duration::from_secs(60), try_join_all(asks)).await
    });
    stage.displace(&member)?;
    let answers = stage.tasks().block_on(fetch)?.context("the answers don't come")??;
    assert!(answers.iter().all(|it| it.motto.len() == bytes));
    Ok(())
}

#[test]
fn a_player_gets_hundreds_of_answers_that_are_too_much_to_keep_for_it() -> Result<()> {
    fetch_at_once(60_000)
}

#[test]
fn so_it_does_a_few_large_ones() -> Result<()> {
    fetch_at_once(1_000_000)
}
