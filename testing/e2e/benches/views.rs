//! What a room of 100 viewers spends on its views, on a real node with real clients.
//!
//! `testing/peers/colyseus/views.js` plays the same scenes.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Ref};
use decant_e2e::skirmish::{Look, MOVING, Run, Scene, Sight, Skirmish};
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};
use decant_harness::raw::RawClient;
use decant_wire::{Channel, ClientFrame, DoorFrame, binary};

const VIEWERS: u32 = 100;
const TICKS: usize = 100;

/// The seconds that the node has spent on this task so far, and how often it ran.
fn spent(cluster: &Cluster, task: &str) -> Result<[f64; 2]> {
    let metrics = cluster.admin_get("n1", "/metrics", &cluster.credentials().admin_token)?;
    let read = |part| -> Result<f64> {
        let name = format!("decant_turn_seconds_{part}{{kind=\"skirmish\",message=\"{task}\"}} ");
        Ok(metrics.lines().find_map(|line| line.strip_prefix(&name)).context(name)?.parse()?)
    };
    Ok([read("sum")?, read("count")?])
}

/// The mean size of the frames of so many patches, as one more viewer gets them.
fn bytes_of_a_patch(watcher: &mut RawClient, count: usize) -> usize {
    let frames = std::iter::from_fn(|| watcher.frame());
    let patches = frames.filter(|it| matches!(it, DoorFrame::View { whole: false, .. }));
    let mut bytes = Vec::new();
    patches.take(count).for_each(|frame| binary::encode_door(&frame, &mut bytes));
    bytes.len() / count
}

fn play(cluster: &Cluster, units: u32, groups: u32) -> Result<()> {
    let room: Ref<Skirmish> = Skirmish::at(format!("{units}-{groups}"));
    let referee = cluster.backend(&room)?;
    referee.ask(Scene { units, groups, ..Scene::default() })?;
    let watch = |name: String| -> Result<_> {
        let line = cluster.player(&name, &room)?;
        Ok((name, cluster.tasks().block_on(line.channel.watch::<Sight>())?))
    };
    let mirrors = (1..VIEWERS).map(|it| watch(format!("p{it}"))).collect::<Result<Vec<_>>>()?;
    let raw = &mut RawClient::joined(cluster, "n1", room.address().as_str());
    raw.send(&ClientFrame::Watch { channel: Channel(1), version: 0 });
    referee.ask(Run(true))?;
    bytes_of_a_patch(raw, 20);

    let before = spent(cluster, "(view)")?;
    let bytes = bytes_of_a_patch(raw, TICKS);
    let after = spent(cluster, "(view)")?;

    referee.ask(Run(false))?;
    sleep(Duration::from_millis(500));
    for (name, mut mirror) in mirrors {
        cluster.tasks().block_on(mirror.next())?;
        ensure!(*mirror.get() == referee.ask(Look(name))?, "a mirror is wrong");
    }
    let seen = referee.ask(Look("p0".into()))?.units.len() as f64 / f64::from(units);
    let micros = 1e6 * (after[0] - before[0]) / (after[1] - before[1]);
    let for_a_move = bytes as f64 / (seen * f64::from(MOVING));
    println!("| {units} | {groups} | {micros:.0} | {bytes} | {for_a_move:.1} |");
    Ok(())
}

fn main() -> Result<()> {
    let cluster = Cluster::start(Plan {
        nodes: 1,
        directory: DirectoryKind::Embedded,
        network: NetworkKind::Loopback,
        arguments: vec!["skirmish-1".into()],
        ..Plan::new(env!("CARGO_BIN_EXE_scenario-node"))
    })?;
    println!("| units | groups | µs a tick | bytes of a frame | bytes for a move |");
    let scenes = [(300, 2), (300, 1), (300, VIEWERS), (10_000, 1), (10_000, 2)];
    scenes.into_iter().try_for_each(|(units, groups)| play(&cluster, units, groups))
}
