//! What a room of 100 viewers spends on its views, on a real node with real clients.
//!
//! `testing/peers/colyseus/views.js` plays the same scenes.

use std::time::{Duration, Instant};
use std::{hint::black_box, thread::sleep};

use anyhow::{Context, Result, ensure};
use decant::{Actor, Address, HasView, Ref};
use decant_core::api::views::View;
use decant_e2e::skirmish::{Look, MOVING, Run, Scene, Sight, Skirmish, TICK};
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

fn watch_in_binary(cluster: &Cluster, actor: Address) -> Result<RawClient> {
    let (mut client, mut message) = (RawClient::stranger(cluster, "n1"), Vec::new());
    let (channel, token) = (Channel(1), cluster.token("p0", &["*"], false));
    let frames = [
        ClientFrame::Hello { token, session: None, epoch: 0, window: 0, clock: false },
        ClientFrame::Join { channel, actor, subscribe: false, repeat: None, stamp: None },
        ClientFrame::Watch { channel, version: 0 },
    ];
    frames.iter().for_each(|frame| binary::encode_client(frame, &mut message));
    client.socket.send(message.into())?;
    Ok(client)
}

/// The mean size of the frames of so many patches.
fn bytes_of_a_patch(watcher: &mut RawClient, count: usize) -> usize {
    let frames = std::iter::from_fn(|| watcher.frame());
    let patches = frames.filter(|it| matches!(it, DoorFrame::View { whole: false, .. }));
    let mut bytes = Vec::new();
    patches.take(count).for_each(|frame| binary::encode_door(&frame, &mut bytes));
    bytes.len() / count
}

/// The median microseconds in which a tick's views are made and encoded, with no node and no clients.
fn time_alone(units: u32, groups: u32, pause: Duration) -> f64 {
    let mut room: Skirmish = Skirmish::default();
    room.set_up(Scene { units, groups, ..Scene::default() });
    let mut views = Vec::from_iter((0..groups).map(|group| room.view(&group)));
    let mut times = Vec::from_iter((0..TICKS).map(|_| {
        sleep(pause);
        room.march();
        let began = Instant::now();
        for (group, view) in (0..).zip(&mut views) {
            let old = std::mem::replace(view, room.view(&group));
            black_box(view.difference(&old));
        }
        began.elapsed()
    }));
    times.sort();
    1e6 * times[TICKS / 2].as_secs_f64()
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
    let raw = &mut watch_in_binary(cluster, room.address().clone())?;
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
    let [hot, paced] = [Duration::ZERO, TICK].map(|pause| time_alone(units, groups, pause));
    println!("| {units} | {groups} | {hot:.1} | {paced:.0} | {for_a_move:.1} | {micros:.0} |");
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
    println!("| units | groups | µs in a loop | µs at 20 Hz | bytes a move | µs on a node |");
    let scenes = [(300, 2), (300, 1), (300, VIEWERS), (10_000, 1), (10_000, 2)];
    scenes.into_iter().try_for_each(|(units, groups)| play(&cluster, units, groups))
}
