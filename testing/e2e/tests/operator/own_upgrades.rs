//! Decant upgrades itself under traffic. `scripts/build-previous` names the release that it comes from.

use std::{
    fs,
    os::unix::fs::symlink,
    path::PathBuf,
    process::Command,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use decant::Actor;
use decant_core::api::operator::{Command as Order, Reply};
use decant_core::version::Version;
use decant_harness::{
    check,
    cluster::{Cluster, Disk, NetworkKind, Plan},
    crowd::Crowd,
    eventually,
    ledger::{Account, Enter, Ledger},
    raw::RawClient,
};

use crate::backups::url;
use crate::command::{Exits, decant, decant_of, has};
use crate::recovery::{recover, start_an_empty_etcd};
use crate::{data::import, tags::listed};

const GAME: &str = "ledger";

/// The programs of one release.
struct Release {
    node: PathBuf,
    decant: PathBuf,
    setting: &'static str,
}

impl Release {
    fn newest() -> Self {
        let (node, decant) =
            (env!("CARGO_BIN_EXE_scenario-node"), env!("CARGO_BIN_EXE_decant-under-test"));
        Self { node: node.into(), decant: decant.into(), setting: "hold_version=false" }
    }

    fn previous() -> Result<Self> {
        let built =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-previous"))
                .output()?;
        eprint!("{}", String::from_utf8_lossy(&built.stderr));
        ensure!(built.status.success(), "the release before can't be built");
        let folder = PathBuf::from(String::from_utf8(built.stdout)?.trim());
        if folder.as_os_str().is_empty() {
            return Ok(Self { setting: "hold_version=true", ..Self::newest() });
        }
        let (node, decant) = (folder.join("scenario-node"), folder.join("decant-under-test"));
        Ok(Self { node, decant, ..Self::newest() })
    }

    fn start_node(&self, cluster: &Cluster, node: &str) -> Result<()> {
        cluster.set_own_settings(node, &[self.setting])?;
        cluster.restart_with(node, &self.node, &[GAME])
    }

    /// The plan's program for forwarders is a link. It must never be missing, since the last forwarder may have yet to follow it.
    fn start_forwarder(&self, cluster: &Cluster) -> Result<String> {
        let link = cluster.plan().decant.as_ref().context("there is no link")?;
        let draft = link.with_extension("draft");
        symlink(&self.decant, &draft)?;
        fs::rename(draft, link)?;
        cluster.add_forwarder(&[self.setting])
    }

    /// Rolls to this release with its own command, which so has to deal with the other's nodes.
    fn roll(&self, cluster: &Cluster, nodes: &str, with_forwarders: bool) -> Result<()> {
        let folder = tempfile::tempdir()?;
        let mut roll = decant_of(&self.decant, cluster, &format!("roll {nodes} --timeout 1m"));
        roll.args(["--exec", "touch $NODE_NAME"]).current_dir(&folder);
        roll.args(with_forwarders.then_some("--forwarders=touch $NODE_NAME"));
        let mut roll = roll.spawn()?;
        while roll.try_wait()?.is_none() {
            for file in fs::read_dir(&folder)? {
                let file = file?;
                let name = file.file_name().to_string_lossy().into_owned();
                fs::remove_file(file.path())?;
                if let Ok(forwarder) = cluster.take_forwarder(&name) {
                    forwarder.retire()?;
                    self.start_forwarder(cluster)?;
                } else {
                    ensure!(cluster.terminate_keeping_disk(&name)?.success(), "{name} didn't stop");
                    self.start_node(cluster, &name)?;
                }
            }
            sleep(Duration::from_millis(20));
        }
        roll.exits_with(0).map(drop)
    }
}

/// A client that can neither resume nor hand over, so its socket has to move.
struct Plain {
    subject: String,
    socket: RawClient,
    entries: u64,
}

impl Plain {
    fn connect(cluster: &Cluster, subject: String, entries: u64) -> Result<Self> {
        let mut socket = RawClient::stranger_at(cluster, &cluster.doors()[0]);
        socket.hello(&cluster.token(&subject, &["ledger/*"], false), None)?;
        socket.join(&format!("ledger/{subject}"))?;
        Ok(Self { subject, socket, entries })
    }

    fn write(&mut self) -> Result<()> {
        self.entries += 1;
        let entry = Enter { writer: self.subject.clone(), number: self.entries, copy_to: None };
        let (account, _) = self.socket.call(&entry).context(self.subject.clone())?;
        check!(account == Account::clean(self.entries), "{} has {account:?}", self.subject)
    }
}

fn subjects_at(cluster: &Cluster, node: &str) -> Result<Vec<String>> {
    match cluster.command(node, Order::Connections(Default::default()))?? {
        Reply::Connections(list) => Ok(list.connections.into_iter().map(|it| it.subject).collect()),
        other => bail!("{node} has answered {other:?}"),
    }
}

#[test]
fn decant_rolls_forward_back_and_forward_with_a_kill_and_finishes() -> Result<()> {
    let (old, new, folder) = (Release::previous()?, Release::newest(), tempfile::tempdir()?);
    let (network, link) = (NetworkKind::Front, Some(folder.path().join("decant")));
    let plan =
        Plan { network, decant: link, forwarders: 0, keeps_cordons: true, ..Plan::new(&old.node) };
    let plan = Plan { arguments: vec![GAME.into()], ..plan };
    let cluster = &Cluster::launch(plan.with(&[old.setting, crate::HASTE[0]]))?;
    if cluster.skips_without_root() {
        return Ok(());
    }
    (0..2).try_for_each(|_| old.start_forwarder(cluster).map(drop))?;
    cluster.wait_settled()?;
    let crowd = Crowd::start(cluster)?;
    let plain = (0..24).map(|number| Plain::connect(cluster, format!("plain-{number}"), 0));
    let mut plain = plain.collect::<Result<Vec<_>>>()?;
    plain.iter_mut().try_for_each(Plain::write)?;
    let (before, after) = (Version::OLDEST, Version::NEWEST);
    let status = || decant(cluster, "status").exits_with(0);

    let sleeper = r#"{"actor": "ledger/sleeper", "version": 1, "state": {"accounts": {}}}"#;
    import(cluster, "", sleeper)?.exits_with(0)?;
    crate::actors::await_sleep(cluster, &Ledger::at("sleeper"))?;
    let find_empty = "--kind ledger --where accounts=0";

    new.roll(cluster, "--all", true)?;
    plain.iter_mut().try_for_each(Plain::write)?;
    has(&status()?, &format!("{before}; all builds are ready for {after}"))?;
    ensure!(eventually(|| listed(cluster, find_empty))?.contains("ledger/sleeper"));
    old.roll(cluster, "--all", true)?;
    plain.iter_mut().try_for_each(Plain::write)?;
    ensure!(decant(cluster, "upgrade finish --json").json(0)?["to"] == before.0);

    ensure!(eventually(|| listed(cluster, "--kind ledger"))?.contains("ledger/sleeper"));

    // A new node is killed, and the old build starts on its disk.
    new.roll(cluster, "n1 n2", false)?;
    let cut = subjects_at(cluster, "n2")?;
    cluster.kill("n2")?;
    old.start_node(cluster, "n2")?;
    cluster.wait_settled()?;
    for client in plain.iter_mut().filter(|it| cut.contains(&it.subject)) {
        *client = eventually(|| Plain::connect(cluster, client.subject.clone(), client.entries))?;
    }
    plain.iter_mut().try_for_each(Plain::write)?;
    has(&decant(cluster, "upgrade finish").exits_with(5)?, "f5, f6, n2, n3, n4")?;
    new.roll(cluster, "n2 n3 n4", false)?;
    has(&status()?, &format!("to reach {after}, roll f5, f6"))?;
    has(&decant(cluster, "upgrade finish").exits_with(5)?, "still runs on f5, f6;")?;
    new.roll(cluster, "n1", true)?;
    ensure!(decant(cluster, "upgrade finish --json").json(0)?["to"] == after.0);

    // Sockets and actors move in the new version's layouts, and the old build is barred.
    cluster.drain("n3")?;
    ensure!(cluster.status("n3")?.counters.sockets_moved > 0, "no socket has moved");
    // So do queries, and the labels of sleepers.
    ensure!(eventually(|| listed(cluster, find_empty))?.contains("ledger/sleeper"));
    ensure!(
        eventually(|| listed(cluster, "--kind ledger --where accounts=1"))?
            .contains("ledger/plain-0")
    );
    cluster.switch_off("n3", Disk::Kept)?;
    old.start_node(cluster, "n3")?;
    let forwarder = cluster.take_forwarder(&old.start_forwarder(cluster)?)?;
    for name in ["n3", &forwarder.name] {
        eventually(|| has(&cluster.log(name), &format!("start a build of version {after}")))?;
    }
    cluster.kill("n3")?;
    plain.iter_mut().try_for_each(Plain::write)?;
    let (resumes, most) =
        (crowd.finish()?, cut.iter().filter(|it| it.starts_with("writer")).count());
    check!(resumes <= most as u64, "{resumes} clients have resumed, and the killed node had {most}")
}

/// Starts the node, and demands that it exits with 2 and these words.
fn is_refused(cluster: &Cluster, node: &str, words: &str) -> Result<()> {
    cluster.restart(node)?;
    let why = eventually(|| cluster.check_processes().err().context("it still runs"))?;
    has(&why.to_string(), "exit status: 2")?;
    has(&cluster.log(node), words)?;
    cluster.kill(node)
}

#[test]
fn a_finished_upgrade_outlasts_the_loss_of_etcd() -> Result<()> {
    let mut cluster = Cluster::start(crate::plan(4).with(&["hold_version=true"]))?;
    cluster.change_settings(&["hold_version=false"]);
    let (cluster, crowd) = (&cluster, Crowd::start(&cluster)?);
    for node in cluster.running() {
        ensure!(cluster.terminate_keeping_disk(&node)?.success(), "{node} didn't stop");
        cluster.restart(&node)?;
        cluster.wait_settled()?;
    }
    let rebuild = |backup| {
        cluster.directory().destroy()?;
        start_an_empty_etcd(cluster)?;
        has(&decant(cluster, "upgrade finish").exits_with(5)?, "directory")?;
        decant(cluster, &format!("backup {}", url(cluster, backup))).exits_with(0)?;
        eventually(|| decant(cluster, &recover(cluster)).exits_with(0))?;
        eventually(|| decant(cluster, "status --json").json(0))
    };
    ensure!(rebuild("before")?["upgrade"]["version"] == Version::OLDEST.0);
    decant(cluster, "upgrade finish").exits_with(0)?;
    ensure!(rebuild("after")?["upgrade"]["version"] == Version::NEWEST.0);

    ensure!(cluster.terminate_keeping_disk("n4")?.success(), "n4 didn't stop");
    cluster.set_own_settings("n4", &["hold_version=true"])?;
    is_refused(cluster, "n4", &format!("start a build of version {}", Version::NEWEST))?;
    crowd.finish().map(drop)
}

/// The version in the directory is set back, as if this build were three releases ahead.
#[test]
fn only_a_cluster_that_has_stopped_may_skip_releases() -> Result<()> {
    let cluster = &Cluster::start(crate::plan(4))?;
    let mut client = Plain::connect(cluster, "ada".into(), 0)?;
    client.write()?;
    ensure!(cluster.terminate("n4")?.success(), "n4 didn't stop");
    cluster.enter()?;
    let (endpoints, long_ago) = (cluster.directory().endpoints().join(","), Version::NEWEST.0 - 3);
    let put = ["--endpoints", &endpoints, "put", "decant/version", &long_ago.to_string()];
    Command::new("etcdctl").args(put).exits_with(0)?;
    is_refused(cluster, "n4", &format!("first roll to a build of version {}", long_ago + 1))?;

    let nodes = cluster.running();
    thread::scope(|scope| {
        let stops = Vec::from_iter(nodes.iter().map(|it| scope.spawn(|| cluster.terminate(it))));
        stops
            .into_iter()
            .try_for_each(|it| check!(it.join().unwrap()?.success(), "a node didn't stop"))
    })?;
    ["n1", "n2", "n3", "n4"].into_iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_settled()?;
    eventually(|| Plain::connect(cluster, "ada".into(), 1))?.write()?;
    let finished = decant(cluster, "upgrade finish --json").json(0)?;
    check!(
        finished["from"] == Version::OLDEST.0 && finished["to"] == Version::NEWEST.0,
        "{finished}"
    )
}
