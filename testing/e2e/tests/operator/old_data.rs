//! What the commits of older formats stored opens whole. `old-data/writer.rs` says what the data holds.

use std::{collections::BTreeMap, fmt::Display, fs, path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::actors::ActorName;
use decant_e2e::keepsake::{Keepsake, LARGE, Look, Order, REAL_TIME, Row, SAVED, Seen};
use decant_harness::cluster::{Cluster, DirectoryKind, NetworkKind, Plan};
use decant_harness::{check, eventually, raw::RawClient};
use decant_wire::{Binding, Delivery, DoorFrame, typed};

use crate::command::{Exits, decant, has};
use crate::heroes::await_parked;

macro_rules! for_each_kind {
    ($check:ident($($argument:expr),*)) => {
        $check::<SAVED>($($argument),*).context("the saved kind")?;
        $check::<LARGE>($($argument),*).context("the large kind")?;
        $check::<REAL_TIME>($($argument),*).context("the real-time kind")?;
    };
}

#[test]
fn a_cluster_of_format_8_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(8)
}

#[test]
fn a_cluster_of_format_9_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(9)
}

#[test]
fn a_cluster_of_format_10_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(10)
}

#[test]
fn a_cluster_of_format_11_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(11)
}

#[test]
fn a_cluster_of_format_12_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(12)
}

#[test]
fn a_cluster_of_format_13_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from(13)
}

#[test]
fn a_cluster_of_release_9b4b1d2f_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from("11-9b4b1d2f")
}

#[test]
fn a_cluster_of_release_9b4b1d2f_that_was_killed_goes_on() -> Result<()> {
    go_on_from("11-9b4b1d2f-killed")
}

#[test]
fn a_cluster_of_release_7d97cce5_that_stopped_cleanly_goes_on() -> Result<()> {
    go_on_from("13-7d97cce5")
}

#[test]
fn a_cluster_of_release_7d97cce5_that_was_killed_goes_on() -> Result<()> {
    go_on_from("13-7d97cce5-killed")
}

/// One actor's turns are in the object store, and the other's only in a log.
#[test]
fn a_cluster_of_format_8_with_turns_to_replay_is_left_to_its_release() -> Result<()> {
    let cluster = wiped_cluster()?;
    unpack(&cluster, "8-crashed", &["n1", "n2", "directory", "snapshots"])?;
    let logs = || -> Result<_> {
        let files = fs::read_dir(path(&cluster, "n1"))?.chain(fs::read_dir(path(&cluster, "n2"))?);
        let files =
            files.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
        files.map(|it| Ok((it.path(), fs::read(it.path())?))).collect::<Result<BTreeMap<_, _>>>()
    };
    let before = logs()?;
    cluster.directory().start_all()?;
    // Its disk is empty, and shows nothing.
    cluster.restart("n3")?;
    eventually(|| has(&cluster.log("n3"), "has yet to start"))?;
    ["n1", "n2"].into_iter().try_for_each(|node| cluster.restart(node))?;
    for node in ["n1", "n2", "n3"] {
        eventually(|| {
            has(&cluster.log(node), "has left 2 actors with turns that only it can replay")
        })?;
    }
    check!(logs()? == before, "a file of a log has changed")
}

#[test]
fn a_backup_of_format_8_is_restored() -> Result<()> {
    restore_from(8)
}

#[test]
fn a_backup_of_format_9_is_restored() -> Result<()> {
    restore_from(9)
}

#[test]
fn a_backup_of_format_10_is_restored() -> Result<()> {
    restore_from(10)
}

#[test]
fn a_backup_of_format_11_is_restored() -> Result<()> {
    restore_from(11)
}

#[test]
fn a_backup_of_format_12_is_restored() -> Result<()> {
    restore_from(12)
}

#[test]
fn a_backup_of_format_13_is_restored() -> Result<()> {
    restore_from(13)
}

#[test]
fn a_backup_of_release_9b4b1d2f_is_restored() -> Result<()> {
    restore_from("11-9b4b1d2f")
}

#[test]
fn a_backup_of_release_7d97cce5_is_restored() -> Result<()> {
    restore_from("13-7d97cce5")
}

fn go_on_from(format: impl Display) -> Result<()> {
    let (cluster, was_killed) = (wiped_cluster()?, format.to_string().ends_with("-killed"));
    unpack(&cluster, format, &["n1", "n2", "n3", "directory", "snapshots", "bindings"])?;
    start(&cluster)?;
    for_each_kind!(check_session(&cluster, was_killed));
    check_all(&cluster, 402)
}

fn restore_from(format: impl Display) -> Result<()> {
    let mut cluster = wiped_cluster()?;
    unpack(&cluster, format, &["backup"])?;
    fs::create_dir(cluster.snapshots_dir())?;
    let backup = format!("restore_from=file://{}", path(&cluster, "backup").display());
    cluster.change_settings(&[&backup]);
    start(&cluster)?;
    check_all(&cluster, 401)?;

    // An export of the old backup has each sort of value, and gives the same actors again.
    let from = format!("export --from file://{}", path(&cluster, "backup").display());
    let exported = decant(&cluster, &from).exits_with(0)?;
    let sleepers = exported.lines().filter(|line| line.contains("/asleep\","));
    let copies = Vec::from_iter(sleepers.map(|line| line.replacen("/asleep", "/copy", 1)));
    has(&crate::data::import(&cluster, "", copies.join("\n"))?.exits_with(0)?, "Imported 3")?;
    for_each_kind!(check_copy(&cluster));
    Ok(())
}

fn check_copy<const SORT: usize>(cluster: &Cluster) -> Result<()> {
    check!(look::<SORT>(cluster, "copy")?.rows.into_iter().eq((0..401).map(Row::new)), "it differs")
}

fn path(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.credentials_dir().with_file_name(name)
}

/// Three stopped nodes, without disks, directory or object store.
fn wiped_cluster() -> Result<Cluster> {
    let plan = Plan {
        arguments: vec!["keepsake".into()],
        directory: DirectoryKind::Embedded,
        network: NetworkKind::Loopback,
        ..crate::plan(3)
    };
    let cluster = Cluster::start(plan.with(&crate::HASTE))?;
    cluster.kill_together(&cluster.running())?;
    cluster.directory().kill_all()?;
    for name in ["n1", "n2", "n3", "directory", "snapshots"] {
        fs::remove_dir_all(path(&cluster, name))?;
    }
    Ok(cluster)
}

fn unpack(cluster: &Cluster, format: impl Display, names: &[&str]) -> Result<()> {
    let archive = &format!("{}/old-data/format-{format}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["-xJf", archive]).args(names).current_dir(path(cluster, "")).exits_with(0).map(drop)
}

fn start(cluster: &Cluster) -> Result<()> {
    cluster.directory().start_all()?;
    ["n1", "n2", "n3"].into_iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_settled()
}

fn check_all(cluster: &Cluster, rows: u32) -> Result<()> {
    // Sleepers are listed, and moved to another node, without being loaded.
    let listed = decant(cluster, "actor list").exits_with(0)?;
    for kind in ["saved", "large", "real-time"] {
        has(&listed, &format!("{kind}/asleep"))?;
    }
    cluster.add(1)?;
    cluster.wait_settled()?;
    cluster.terminate("n3")?;

    // A new build tries parked inputs again by itself.
    await_parked(cluster, 0)?;
    for_each_kind!(check_actors(cluster, rows));

    // By now, images have new entries after their old snapshots.
    let nodes = cluster.running();
    cluster.kill_together(&nodes)?;
    nodes.iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_settled()?;
    for_each_kind!(check_actors(cluster, rows));
    eventually(|| check!(cluster.problems()?.is_empty(), "{:?}", cluster.problems()))
}

/// It leaves again, which a real-time actor saves before it confirms.
fn look<const SORT: usize>(cluster: &Cluster, key: &str) -> Result<Seen> {
    let line = cluster.backend(&Keepsake::<SORT>::at(key))?;
    let seen = line.ask(Look {})?;
    cluster.tasks().block_on(line.channel.leave())?;
    Ok(seen)
}

fn check_actors<const SORT: usize>(cluster: &Cluster, rows: u32) -> Result<()> {
    let look = |key| look::<SORT>(cluster, key);
    for (key, rows) in [("asleep", 401), ("awake", rows), ("left", 400)] {
        ensure!(look(key)?.rows.into_iter().eq((0..rows).map(Row::new)), "{key} has other rows");
    }
    let rung =
        [("timers", &["timer"][..]), ("parked", &["parked"]), ("awake", &["unread", "effect"])];
    for (key, words) in rung {
        // An operator's look wakes nobody, so this shows that a timer wakes its sleeper.
        let name = ActorName::Address(Keepsake::<SORT>::at(key).address().clone());
        eventually(|| {
            let (admin, name) = (cluster.admin("n1"), name.clone());
            let shown = cluster.wait(async move { admin.show_actor(&name).await })?;
            let it = shown.contents.context("its image can't be read")?;
            let is_right = it.state["rung"] == serde_json::json!(words)
                && (it.timers, it.effects) == (usize::from(key == "timers"), 0);
            check!(is_right, "{key} has {} and {} timers", it.state["rung"], it.timers)
        })?;
        ensure!(look(key)?.rung == words, "{key} isn't as it was shown");
    }
    let before = look("left")?.caught;
    eventually(|| check!(look("right")?.caught > before + 4, "the ball is lost"))?;
    check!(look("left")?.fumbled + look("right")?.fumbled == 0, "a letter came out of turn")
}

/// The client had confirmed no delivery, and now sends a message again that has run.
fn check_session<const SORT: usize>(cluster: &Cluster, was_killed: bool) -> Result<()> {
    let bindings = fs::read_to_string(path(cluster, "bindings"))?;
    let binding = Binding(bindings.lines().nth(SORT).context("no binding")?.parse()?);
    let mut client = RawClient::resumable(cluster, &format!("player-{SORT}"), 2)?;
    client.resume(Keepsake::<SORT>::at("awake").address(), binding);
    client.post(Some(1), "order", Order::AddRows(400));
    client.post(Some(2), "order", Order::Ring("unread".into()));
    let answer = |to, rows: u64| typed::encode(&rows).map(|body| Delivery::Answer { to, body });
    let push = |words: &str| typed::pack(&Order::Ring(words.into())).map(Delivery::Push);
    let may_rewind = was_killed && SORT == REAL_TIME;
    for expected in [answer(1, 400)?, push("unread")?, answer(2, 400)?, push("effect")?] {
        let next = client.wait_for(|frame| match frame {
            DoorFrame::Deliver { delivery: Delivery::Rewound { .. }, .. } if may_rewind => None,
            DoorFrame::Deliver { delivery, .. } => Some(delivery),
            _ => None,
        })?;
        ensure!(next == expected, "{next:?} came in place of {expected:?}");
    }
    client.post(Some(3), "order", Order::AddRows(0));
    check!(client.answer()? == 402, "a message was lost, or ran twice")
}

/// A drained node writes its record no more, so that can be made to look like an old release's.
#[test]
fn a_node_is_refused_beside_one_of_another_peer_protocol() -> Result<()> {
    let cluster = Cluster::start(crate::plan(4))?;
    cluster.drain("n4")?;
    cluster.enter()?;
    let etcdctl = format!("etcdctl --endpoints={}", cluster.directory().endpoints().join(","));
    let key = format!("decant/member/{}", cluster.status("n4")?.id);
    let script = format!(
        "{etcdctl} get --print-value-only {key} | sed s/versions/unknown/ | {etcdctl} put {key}"
    );
    Command::new("sh").args(["-c", &script]).exits_with(0)?;
    cluster.add(1)?;
    eventually(|| {
        has(&cluster.log("n5"), "n4 runs a release of Decant that this node can't talk to")
    })
}
