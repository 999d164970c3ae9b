//! `decant backup`, and a new cluster that starts from what it wrote.

use std::{collections::BTreeMap, fs, path::PathBuf, thread::sleep, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use decant::{Actor, Code};
use decant_client::Error;
use decant_core::api::{
    backup::{BackupOrder, BackupStatus, BackupStep, CutNumber, Manifest, divide},
    operator::{Command, Phase, Reply},
};
use decant_core::version::Version;
use decant_e2e::lots::{Bid, Lot};
use decant_e2e::trader::{Books, Mint, Show, Trade};
use decant_harness::{
    check,
    cluster::{Cluster, Cut, Disk, Plan, StoreKind},
    eventually,
};

use crate::{
    command::{Exits, PATIENCE, decant, has},
    erasure::files_with,
    market::{self, ASLEEP, AWAKE, COINS_EACH, Market, ask_each, plan, total},
};

const NEVER: Duration = Duration::from_secs(3600);

/// A folder that goes when the cluster does.
fn folder(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.credentials_dir().with_file_name(name)
}

pub(crate) fn url(cluster: &Cluster, name: &str) -> String {
    format!("file://{}", folder(cluster, name).display())
}

fn obey(cluster: &Cluster, node: &str, order: BackupOrder) -> Result<BackupStatus> {
    match cluster.command(node, Command::Backup(order))?? {
        Reply::Backup(status) => Ok(status),
        other => bail!("{node} replied {other:?}"),
    }
}

/// Destroys every node, every disk and the directory, and starts anew with another store.
fn start_anew(cluster: &mut Cluster, store: &str, backup: &str) -> Result<()> {
    start_anew_with(cluster, store, backup, "arcade-2")
}

pub(crate) fn start_anew_with(
    cluster: &mut Cluster,
    store: &str,
    backup: &str,
    game: &str,
) -> Result<()> {
    let nodes = cluster.running();
    cluster.kill_together(&nodes)?;
    cluster.directory().destroy()?;
    cluster.directory().start_all()?;
    if let Some(path) = store.strip_prefix("file://") {
        fs::create_dir_all(path)?;
        fs::remove_dir_all(cluster.snapshots_dir()).ok();
    }
    cluster
        .change_settings(&[&format!("snapshots.url={store}"), &format!("restore_from={backup}")]);
    nodes.iter().try_for_each(|node| cluster.set_disk(node, Disk::Empty))?;
    let program = &cluster.plan().program;
    nodes.iter().try_for_each(|node| cluster.restart_with(node, program, &[game]))
}

/// Checks that every payment has arrived once and in order, and that every old player has left.
fn count_coins(cluster: &Cluster, coins_each: i64) -> Result<Vec<Books>> {
    let books = market::books_at_rest(cluster)?;
    ensure!(total(&books, |it| it.sent) > 1000, "there was hardly any trade: {books:?}");
    ensure!(total(&books, |it| it.coins) == coins_each * AWAKE.len() as i64, "{books:?}");
    ensure!(total(&books, |it| it.sent) == total(&books, |it| it.received), "{books:?}");
    ensure!(books.iter().all(|it| it.out_of_turn == 0 && it.present == ["auditor"]), "{books:?}");
    Ok(books)
}

/// Restores the backup while the old players are still at it, and checks all that is promised.
fn restore(
    cluster: &mut Cluster,
    market: Market,
    (store, backup): (&str, &str),
    coins_each: i64,
) -> Result<()> {
    let old = ask_each(cluster, AWAKE, |_| Show)?;
    start_anew(cluster, store, backup)?;
    cluster.wait_settled()?;
    for outcome in market.close(cluster)? {
        let is_refused =
            matches!(&outcome.failure, Some(Error::Closed(it)) if it.code == Code::Expired);
        ensure!(is_refused, "an old session went on: {outcome:?}");
    }
    let newest = old.iter().map(|it| it.generation).max();
    for books in count_coins(cluster, coins_each)? {
        ensure!(Some(books.generation) > newest, "{books:?} is not above {newest:?}");
    }
    market::check_that_trade_goes_on(cluster)
}

#[test]
fn a_restored_cluster_has_every_coin() -> Result<()> {
    let mut cluster = Cluster::start(plan(4))?;
    let market = Market::open(&cluster, Duration::from_secs(15))?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    let own_store = format!("backup file://{}", cluster.snapshots_dir().display());
    has(&decant(&cluster, &own_store).exits_with(5)?, "a cluster keeps its actors there")?;

    decant(&cluster, "ban eve").exits_with(0)?;
    // What was acknowledged before the command is in the backup, and what came after it is not.
    ask_each(&cluster, AWAKE, |_| Mint(1))?;
    has(&decant(&cluster, &format!("backup {backup}")).exits_with(0)?, "has 120 actors")?;
    ask_each(&cluster, AWAKE, |_| Mint(500))?;
    has(&decant(&cluster, &format!("backup {backup}")).exits_with(5)?, "there already")?;
    restore(&mut cluster, market, (&store, &backup), COINS_EACH + 1)?;
    has(&decant(&cluster, "bans").exits_with(0)?, "eve")?;
    eventually(|| {
        let rings = total(&ask_each(&cluster, ASLEEP, |_| Show)?, |it| it.rings);
        check!(rings == ASLEEP.len() as u64, "{rings} timers have fired")
    })?;

    // The new cluster no longer needs the backup, though its nodes still name it.
    fs::remove_dir_all(folder(&cluster, "backup"))?;
    cluster.kill("n2")?;
    cluster.restart("n2")?;
    cluster.wait_settled()?;
    market::check_that_trade_goes_on(&cluster)
}

#[test]
fn a_backup_in_a_bucket_is_right_though_a_drain_is_under_way() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..plan(5) }.with(&["protocol.hold_points=true"]);
    let mut cluster = Cluster::start(plan)?;
    let market = Market::open(&cluster, NEVER)?;
    cluster.arm(Phase::Claimed)?;
    decant(&cluster, "drain n2 --no-wait").exits_with(0)?;
    cluster.park(Phase::Claimed, PATIENCE)?;
    decant(&cluster, "backup s3://decant/backup").exits_with(0)?;
    cluster.unpark()?;
    restore(&mut cluster, market, ("s3://decant/new-store", "s3://decant/backup"), COINS_EACH)
}

#[test]
fn every_backup_is_right_while_shards_move_at_full_speed() -> Result<()> {
    let mut cluster = Cluster::start(plan(5))?;
    let market = Market::open(&cluster, NEVER)?;
    let backups: Vec<_> = (0..4).map(|number| url(&cluster, &format!("backup-{number}"))).collect();
    for (backup, order) in backups.iter().zip(["drain n2 --no-wait", "uncordon n2"].iter().cycle())
    {
        decant(&cluster, order).exits_with(0)?;
        eventually(|| {
            check!(cluster.statuses().iter().any(|it| !it.moves.is_empty()), "nothing moves")
        })?;
        decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
        cluster.wait_settled()?;
    }
    ensure!(market.close(&cluster)?.iter().all(|outcome| outcome.failure.is_none()));
    for backup in backups {
        start_anew(&mut cluster, &format!("{backup}-store"), &backup)?;
        cluster.wait_settled()?;
        count_coins(&cluster, COINS_EACH).context(backup)?;
    }
    Ok(())
}

#[test]
fn a_backup_begins_again_when_a_node_dies_in_it() -> Result<()> {
    let mut cluster = Cluster::start(Plan { store: StoreKind::S3, ..plan(5) })?;
    let market = Market::open(&cluster, NEVER)?;
    let backup = url(&cluster, "backup");
    // Without the store no node can finish its part.
    cluster.store().pause()?;
    let command = decant(&cluster, &format!("backup {backup}")).spawn()?;
    eventually(|| match obey(&cluster, "n3", BackupOrder::Look)?.step {
        BackupStep::Writing(_) => Ok(()),
        step => bail!("n3 is at {step:?}"),
    })?;
    cluster.kill("n3")?;
    ensure!(!folder(&cluster, "backup").join("manifest.json").exists());
    cluster.store().resume()?;
    has(&command.exits_with(0)?, "Attempt 1 of 20 failed: n3")?;
    restore(&mut cluster, market, ("s3://decant/new-store", &backup), COINS_EACH)
}

#[test]
fn a_backup_begins_again_when_an_upgrade_is_finished_in_it_and_only_newer_builds_restore_it()
-> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..plan(4) };
    let mut cluster = Cluster::start(plan.with(&["hold_version=true"]))?;
    let market = Market::open(&cluster, NEVER)?;
    cluster.change_settings(&["hold_version=false"]);
    for node in cluster.running() {
        ensure!(cluster.terminate_keeping_disk(&node)?.success(), "{node} didn't stop");
        cluster.restart(&node)?;
        cluster.wait_settled()?;
    }
    let (before, across) = (url(&cluster, "before"), url(&cluster, "across"));
    decant(&cluster, &format!("backup {before}")).exits_with(0)?;

    // Without the store no node can finish its part.
    cluster.store().pause()?;
    let command = decant(&cluster, &format!("backup {across}")).spawn()?;
    eventually(|| match obey(&cluster, "n3", BackupOrder::Look)?.step {
        BackupStep::Writing(_) => Ok(()),
        step => bail!("n3 is at {step:?}"),
    })?;
    decant(&cluster, "upgrade finish").exits_with(0)?;
    cluster.store().resume()?;
    has(&command.exits_with(0)?, "Attempt 1 of 20 failed: an upgrade")?;
    restore(&mut cluster, market, ("s3://decant/new", &across), COINS_EACH)?;

    cluster.change_settings(&["hold_version=true"]);
    start_anew(&mut cluster, "s3://decant/refused", &across)?;
    for node in cluster.running() {
        eventually(|| has(&cluster.log(&node), &format!("has format {}, and", Version::NEWEST)))?;
    }
    start_anew(&mut cluster, "s3://decant/old", &before)?;
    cluster.wait_settled()?;
    count_coins(&cluster, COINS_EACH).map(drop)
}

#[test]
fn a_cut_spreads_by_itself_and_outlasts_the_collector() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let market = Market::open(&cluster, NEVER)?;
    let (number, nodes) = (CutNumber(1), cluster.running());
    obey(&cluster, "n1", BackupOrder::Cut(number))?;
    sleep(Duration::from_secs(5));
    let mut cuts = BTreeMap::new();
    for node in &nodes {
        let status = obey(&cluster, node, BackupOrder::Look)?;
        let BackupStep::Cut(cut) = status.step else { bail!("{node} says {status:?}") };
        cuts.insert(status.node, cut);
    }
    let ranges = divide(&cuts).map_err(anyhow::Error::msg)?;
    for node in &nodes {
        let (url, ranges) = (url(&cluster, "backup"), ranges[&cluster.status(node)?.id].clone());
        let order = BackupOrder::Write { number, url, ranges };
        let step = eventually(|| match obey(&cluster, node, order.clone())?.step {
            BackupStep::Writing(_) => bail!("{node} still writes"),
            step => Ok(step),
        })?;
        ensure!(matches!(step, BackupStep::Written(_)), "{node} says {step:?}");
    }
    // A player that had waited for the backup would have waited for as long as it was held.
    for outcome in market.close(&cluster)? {
        let was_served = outcome.longest_wait < Duration::from_secs(4);
        ensure!(was_served && outcome.failure.is_none(), "{outcome:?}");
    }
    Ok(())
}

#[test]
fn a_node_writes_many_actors_in_several_batches() -> Result<()> {
    const EACH: u32 = 700;
    let mut cluster = Cluster::start(plan(3))?;
    let route = |first: u32| (1..=EACH).map(move |step| first + step * AWAKE.end);
    ask_each(&cluster, AWAKE, |first| Trade(route(first).collect()))?;
    let (last, all) = (EACH * AWAKE.end, (EACH + 1) * AWAKE.end);
    let count = |cluster: &Cluster| cluster.statuses().iter().map(|it| it.actors).sum::<u64>();
    let wait_for_all = |cluster: &Cluster| {
        eventually(|| check!(count(cluster) == u64::from(all), "{} actors", count(cluster)))
    };
    // Each step of a route waits for a commit, so a slow disk gets time while the count grows.
    let mut seen = 0;
    while seen < u64::from(all) {
        seen = eventually(|| Some(count(&cluster)).filter(|it| *it > seen).context("none is new"))?;
    }
    wait_for_all(&cluster)?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    let manifest = decant(&cluster, &format!("backup --json {backup}")).json(0)?;
    let parts = serde_json::from_value::<Manifest>(manifest)?.parts;
    ensure!(parts.iter().any(|part| part.objects > 2), "{parts:?}");

    start_anew(&mut cluster, &store, &backup)?;
    cluster.wait_settled()?;
    wait_for_all(&cluster)?;
    let books = ask_each(&cluster, last - 100..all, |_| Show)?;
    ensure!(books.iter().all(|it| it.received == 1), "{books:?}");
    Ok(())
}

#[test]
fn a_backup_has_a_ban_that_its_first_node_has_missed() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    cluster.cut("n1", Cut::Directory, false)?;
    eventually(|| {
        let status = cluster.tasks().block_on(cluster.admin("n1").cluster())?;
        check!(!status.directory_reachable, "n1 has yet to notice")
    })?;
    decant(&cluster, &format!("ban eve --admin {}", cluster.admin_address("n2"))).output()?;

    let has_the_ban = |name| {
        decant(&cluster, &format!("backup {}", url(&cluster, name))).exits_with(0)?;
        has(&fs::read_to_string(folder(&cluster, name).join("manifest.json"))?, "eve")
    };
    has_the_ban("first")?;
    cluster.directory().kill_all()?;
    sleep(Duration::from_secs(3));
    has_the_ban("in-an-outage")
}

#[test]
fn a_backup_has_a_ban_though_its_first_node_has_yet_to_miss_the_directory() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    let at_n2 =
        |order| decant(&cluster, &format!("{order} --admin {}", cluster.admin_address("n2")));
    cluster.cut("n1", Cut::Directory, false)?;
    std::thread::scope(|scope| {
        // It waits for n1, which may notice in that time.
        scope.spawn(|| at_n2("ban eve").output());
        eventually(|| has(&at_n2("bans").exits_with(0)?, "eve"))?;
        decant(&cluster, &format!("backup {}", url(&cluster, "backup"))).exits_with(0)?;
        has(&fs::read_to_string(folder(&cluster, "backup").join("manifest.json"))?, "eve")
    })
}

#[test]
fn a_backup_has_a_ban_that_only_a_drained_node_has_seen() -> Result<()> {
    let cluster = Cluster::start(plan(4))?;
    let at_n4 =
        |order| decant(&cluster, &format!("{order} --admin {}", cluster.admin_address("n4")));
    decant(&cluster, "drain n4").exits_with(0)?;
    for node in ["n1", "n2", "n3"] {
        cluster.cut(node, Cut::Directory, false)?;
    }
    std::thread::scope(|scope| {
        // It waits in vain for the others.
        scope.spawn(|| at_n4("ban eve").output());
        eventually(|| has(&at_n4("bans").exits_with(0)?, "eve"))?;
        decant(&cluster, &format!("backup {}", url(&cluster, "backup"))).exits_with(0)?;
        has(&fs::read_to_string(folder(&cluster, "backup").join("manifest.json"))?, "eve")
    })
}

#[test]
fn a_backup_that_lacks_an_object_is_refused() -> Result<()> {
    let mut cluster = Cluster::start(plan(3))?;
    ask_each(&cluster, AWAKE, |_| Mint(1))?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    let objects = files_with(&folder(&cluster, "backup"), "trader/");
    fs::remove_file(objects.first().context("the backup is empty")?)?;
    start_anew(&mut cluster, &store, &backup)?;
    eventually(|| has(&cluster.log("n1"), "is missing or has the wrong size"))
}

/// So an earlier `decant` command would close it, which named its own format.
#[test]
fn a_backup_whose_manifest_names_another_format_is_not_completed() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    let sound = decant(&cluster, &format!("backup --json {}", url(&cluster, "sound"))).json(0)?;
    let sound: Manifest = serde_json::from_value(sound)?;
    let close = |format| {
        let manifest = Manifest { format, parts: Vec::new(), ..sound.clone() };
        let (node, url) = (cluster.admin("n1"), url(&cluster, "backup"));
        cluster.tasks().block_on(node.close_backup(&url, Some(&manifest)))
    };
    let refusal = close(sound.format - 1).err().context("it was completed")?;
    has(&refusal.to_string(), "command of the nodes' release")?;
    ensure!(!folder(&cluster, "backup").join("manifest.json").exists());
    Ok(close(sound.format)?)
}

/// A folder in the manifest's place makes its upload fail, with an error that says nothing for sure.
#[test]
fn a_backup_does_not_say_that_it_failed_if_its_manifest_may_be_stored() -> Result<()> {
    let cluster = Cluster::start(plan(3))?;
    ask_each(&cluster, AWAKE, |_| Mint(1))?;
    fs::create_dir_all(folder(&cluster, "backup").join("manifest.json"))?;
    let line = format!("backup {} --attempts 3", url(&cluster, "backup"));
    has(&decant(&cluster, &line).exits_with(3)?, "may be complete")
}

#[test]
fn a_restore_is_not_begun_anew_from_another_backup_and_needs_its_own_only_once() -> Result<()> {
    let mut cluster = Cluster::start(plan(3))?;
    let [monday, tuesday, store] = ["monday", "tuesday", "store"].map(|name| url(&cluster, name));
    for backup in [&monday, &tuesday] {
        ask_each(&cluster, AWAKE, |_| Mint(1))?;
        decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    }
    start_anew(&mut cluster, &store, &monday)?;
    cluster.wait_settled()?;

    cluster.kill("n1")?;
    cluster.change_settings(&[&format!("restore_from={tuesday}")]);
    cluster.restart("n1")?;
    eventually(|| has(&cluster.log("n1"), &format!("this cluster is restored from {monday}")))?;

    cluster.kill("n1")?;
    fs::remove_dir_all(folder(&cluster, "monday"))?;
    cluster.change_settings(&[&format!("restore_from={monday}")]);
    cluster.restart("n1")?;
    eventually(|| check!(cluster.status("n1")?.ready, "n1 has not joined"))
}

#[test]
fn a_restored_cluster_still_knows_the_shapes_of_its_states() -> Result<()> {
    let mut cluster = Cluster::start(Plan { arguments: vec!["lots-1".into()], ..plan(3) })?;
    cluster.player("ann", &<Lot>::at(1))?.ask(Bid(1))?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;

    start_anew_with(&mut cluster, &store, &backup, "lots-2-gems-unversioned")?;
    for node in ["n1", "n2", "n3"] {
        eventually(|| has(&cluster.log(node), "`purse.gems` is new"))?;
        cluster.kill(node)?;
    }
    for node in ["n1", "n2", "n3"] {
        cluster.restart_with(node, &cluster.plan().program, &["lots-2-gems"])?;
    }
    cluster.wait_settled()?;
    assert_eq!(cluster.player("ann", &<Lot>::at(1))?.ask(Bid(1))?, (2, Some(1)));
    Ok(())
}

#[test]
fn an_earlier_release_restores_a_backup_whose_states_it_reads() -> Result<()> {
    let mut cluster = Cluster::start(Plan { arguments: vec!["lots-3".into()], ..plan(3) })?;
    cluster.player("ann", &<Lot>::at(1))?.ask(Bid(1))?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;

    start_anew_with(&mut cluster, &store, &backup, "lots-1")?;
    cluster.wait_settled()?;
    assert_eq!(cluster.player("ann", &<Lot>::at(1))?.ask(Bid(1))?.0, 2);
    Ok(())
}
