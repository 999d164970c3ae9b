//! A player has its own actor start work that fails, and is parked with the player's text in it.

use anyhow::{Result, bail, ensure};
use decant::Actor;
use decant_e2e::gossip::{Gossip, Rumour};
use decant_harness::{check, eventually, raw::RawClient};
use decant_wire::Code;

use crate::{siege::Siege, support::start};

/// Sends rumours of 100 KB until one is refused, and returns how many were taken, and why that one wasn't.
fn spread(rumour: impl Fn(usize, String) -> Rumour) -> Result<(usize, Option<Code>)> {
    let cluster = start(&["limits.player.bytes_per_second=100000000"])?;
    let siege = Siege::begin(&cluster)?;
    let mut mallory = RawClient::joined(&cluster, "n1", "gossip/mallory");
    for taken in 0..300 {
        let why = match mallory.call(&rumour(taken, "x".repeat(100_000))) {
            Ok(true) => continue,
            Ok(false) => None,
            Err(why) => Some(why.code),
        };
        eventually(|| {
            let parked: u64 = cluster.statuses().iter().map(|it| it.parked_inputs).sum();
            check!(parked == taken as u64, "{parked} of {taken} are parked")
        })?;
        ensure!(mallory.call(&Rumour::Idle)?, "its other messages fail too");
        drop(mallory);
        return siege.end().map(|()| (taken, why));
    }
    bail!("30 MB were taken, and nobody was told to stop")
}

#[test]
fn a_receiver_whose_letters_come_back_to_be_parked_becomes_backlogged() -> Result<()> {
    let (taken, why) = spread(|_, text| Rumour::Pass(Gossip::at("friend"), text))?;
    check!(taken >= 20 && why.is_none(), "{taken} were taken, and then came {why:?}")
}

#[test]
fn letters_that_come_back_from_ever_new_receivers_fill_no_node() -> Result<()> {
    let (taken, why) = spread(|number, text| Rumour::Pass(Gossip::at(number), text))?;
    check!(taken >= 80 && why == Some(Code::Limited), "{taken} were taken, and then came {why:?}")
}

#[test]
fn timers_that_fail_fill_no_node() -> Result<()> {
    let (taken, why) = spread(|_, text| Rumour::Later(text))?;
    check!(taken >= 80 && why == Some(Code::Limited), "{taken} were taken, and then came {why:?}")
}
