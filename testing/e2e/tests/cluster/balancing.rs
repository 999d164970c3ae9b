//! Hot rooms, with the default settings. The simulator's scenes have the finer cases.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use decant::Actor;
use decant_harness::cluster::retry;
use decant_harness::ledger::{Account, Enter, Ledger};
use tokio::sync::watch;

use crate::support::{Stage, plan};

/// Three times what makes an actor hot, so that it stays so on a slow machine.
const TURNS_PER_SECOND: u32 = 1500;
/// It takes under a minute, but a stall of the machine can make a node begin its wait anew.
const TIME_TO_SPREAD: Duration = Duration::from_secs(240);
/// Longer than a node takes to measure a room that has come, and to decide against it.
const TIME_TO_BOUNCE: Duration = Duration::from_secs(45);

#[test]
fn hot_rooms_leave_a_busy_node_and_do_not_bounce_though_another_is_idle() -> Result<()> {
    // One player stands for the crowds of three rooms.
    let stage = Stage::start(plan(4, &["limits.player.messages_per_second=100000"]))?;
    let rooms = ["a", "b", "c"].map(Ledger::at);
    let (stop, stopped) = watch::channel(false);
    let mut players = Vec::new();
    for room in &rooms {
        stage.move_actor(room.address(), "n1", Duration::ZERO)?;
        let room = stage.player("ann", room)?.channel;
        players.push(stage.tasks().spawn(play(room, stopped.clone())));
    }

    let addresses = rooms.map(|room| room.address().clone());
    retry(TIME_TO_SPREAD, || {
        let places = stage.locate(&addresses)?;
        let nodes: BTreeSet<_> = places.iter().map(|place| &place.node).collect();
        check!(nodes.len() == addresses.len(), "the rooms are at {places:?}")
    })?;
    std::thread::sleep(TIME_TO_BOUNCE);
    let moved: u64 = stage.statuses().iter().map(|status| status.counters.actors_moved).sum();
    ensure!(moved == 2, "{moved} actors moved: {:?}", stage.locate(&addresses)?);

    stop.send_replace(true);
    players.into_iter().try_for_each(|player| stage.wait(player)?)
}

/// Sends at a steady rate, catching up when late, and checks that every entry ran once and in
/// order.
async fn play(room: decant_client::Actor, stopped: watch::Receiver<bool>) -> Result<()> {
    let entry = |number| Enter { writer: "ann".into(), number, copy_to: None };
    let (mut beat, mut number) =
        (tokio::time::interval(Duration::from_secs(1) / TURNS_PER_SECOND), 1);
    while !*stopped.borrow() {
        beat.tick().await;
        room.tell(&entry(number)).await?;
        number += 1;
    }
    let (account, _) = room.ask(&entry(number)).await?;
    check!(account == Account::clean(number), "{number} entries left {account:?}")
}
