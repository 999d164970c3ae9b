//! `decant doctor` finds nothing wrong with a sound cluster, and then each fault that is put in.

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use decant_credentials::{Credentials, file};
use decant_harness::{
    check,
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan},
    crowd::Crowd,
    eventually,
    stage::Stage,
};
use serde_json::Value;

use crate::{
    command::{Exits, decant, has},
    plan,
};

/// Any machine has the files for this many.
const FEW_CONNECTIONS: &str = "limits.connections=400";
/// The tests' etcd has no TLS, so even a sound cluster gets this one.
const OPEN_ETCD: &str = "it talks to etcd without TLS";

/// Each finding as one line: `LEVEL AREA at PLACE PLACE: WHAT. ADVICE`.
#[derive(Debug)]
struct Findings(Vec<String>);

impl Findings {
    fn of(cluster: &Cluster, exit_code: i32) -> Result<Self> {
        Self::by(&mut decant(cluster, "doctor --json"), exit_code)
    }

    fn by(doctor: &mut Command, exit_code: i32) -> Result<Self> {
        let report = doctor.json(exit_code)?;
        let line = |it: &Value| {
            let places = it["at"].as_array().into_iter().flatten().filter_map(Value::as_str);
            let mut places: Vec<_> = places.collect();
            places.sort_unstable();
            let [level, area, what, advice] =
                ["level", "area", "what", "advice"].map(|key| it[key].as_str().unwrap_or("?"));
            format!("{level} {area} at {}: {what}. {advice}", places.join(" "))
        };
        let lines = report["findings"].as_array().context("no findings")?.iter().map(line);
        Ok(Self(lines.filter(|line| !line.contains(OPEN_ETCD)).collect()))
    }

    /// Takes out the findings that have these words in this order, with `…` for any gap.
    fn expect(mut self, pattern: &str) -> Result<Self> {
        let matches = |line: &String| {
            pattern
                .split('…')
                .try_fold(line.as_str(), |rest, words| Some(rest.split_once(words)?.1))
                .is_some()
        };
        ensure!(self.0.iter().any(matches), "{pattern:?} is not among {self:#?}");
        self.0.retain(|line| !matches(line));
        Ok(self)
    }

    fn and_nothing_else(self) -> Result<()> {
        check!(self.0.is_empty(), "it also found {self:#?}")
    }
}

/// Restarts a node after a shell script, which finds the configuration's path in `$1`.
pub(crate) fn restart_after(cluster: &Cluster, node: &str, script: &str) -> Result<()> {
    let Plan { program, arguments, .. } = cluster.plan();
    let script =
        format!("{script}\nexec {} {} --config \"$1\"", program.display(), arguments.join(" "));
    cluster.kill(node)?;
    cluster.restart_with(node, "sh", &["-c", &script])?;
    cluster.wait_settled()
}

/// Builds a library which, if it is preloaded, puts a process's wall clock ahead.
pub(crate) fn clock_ahead(seconds: i64) -> Result<String> {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operator/wrong_clock.c");
    let library = format!("{}/wrong_clock{seconds}.so", env!("CARGO_TARGET_TMPDIR"));
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", &format!("-DAHEAD_S={seconds}"), "-o", &library, source]);
    check!(cc.status()?.success(), "cc failed").map(|()| library)
}

/// Adds a rule of nftables on the node's machine.
fn filter_at(cluster: &Cluster, node: &str, hook: &str, rule: &str) -> Result<()> {
    let chain = format!("chain {hook} {{ type filter hook {hook} priority 0; {rule}; }};");
    let mut nft = Command::new("nsenter");
    nft.args(["-n", "-t", &cluster.pid(node)?.to_string(), "nft"]);
    check!(nft.arg(format!("table ip doctor {{ {chain} }}")).status()?.success(), "nft failed")
}

#[test]
fn it_finds_the_doors_that_clients_cannot_use() -> Result<()> {
    let stage = Stage::start(Plan { tls: false, ..plan(4) }.with(&[FEW_CONNECTIONS]))?;
    if stage.skips_without_root() {
        return Ok(());
    }
    Findings::of(&stage, 0)?.and_nothing_else()?;

    restart_after(&stage, "n4", "sed -i s/eth0/eth9/ \"$1\"")?;
    let doors = stage.overview()?.doors;
    let doors_of = |node: &str| {
        let own = doors.iter().filter(|door| door.owner.as_deref() == Some(node));
        let mut urls: Vec<_> = own.map(|door| door.url.as_str()).collect();
        urls.sort_unstable();
        urls.join(" ")
    };
    let port = stage.door_addresses()[0].port();
    filter_at(&stage, "n2", "input", &format!("tcp dport {port} drop"))?;
    filter_at(&stage, "n3", "postrouting", &format!("tcp sport {port} meta length > 1000 drop"))?;
    let (admin, entry) = (stage.admin_address("n4").port(), stage.admin_address("n1").ip());
    let findings = Findings::of(&stage, 6)?
        .expect(&format!("fault clients at {}: no connection…firewall", doors_of("n2")))?
        .expect(&format!("fault clients at {}: small packets get through…MTU", doors_of("n3")))?
        .expect("fault clients at n4: it can't serve doors")?;
    findings.and_nothing_else()?;

    let refusal = format!("tcp dport {admin} ip saddr != {entry} reject with tcp reset");
    filter_at(&stage, "n4", "input", &refusal)?;
    Findings::of(&stage, 6)?.expect("fault nodes at n4: it could not be examined").map(drop)
}

#[test]
fn it_finds_wrong_clocks_and_limits_that_are_too_low() -> Result<()> {
    let plan = Plan { network: NetworkKind::Loopback, ..plan(5) };
    let stage = Stage::start(plan.with(&[FEW_CONNECTIONS]))?;
    let text = decant(&stage, "doctor").exits_with(0)?;
    has(&text, OPEN_ETCD).and(has(&text, "Faults: 0. Warnings: 1."))?;

    restart_after(&stage, "n2", &format!("export LD_PRELOAD={}", clock_ahead(10)?))?;
    restart_after(&stage, "n3", &format!("export LD_PRELOAD={}", clock_ahead(-2)?))?;
    restart_after(&stage, "n4", "ulimit -n 600")?;
    Findings::of(&stage, 6)?
        .expect("fault clocks at n2: its clock is …s ahead of…NTP")?
        .expect("warning clocks at n3: its clock is …s behind")?
        .expect("warning nodes …n2: its machine's clock is …s ahead of…overruled")?
        .expect("warning nodes …n3: its machine's clock is …s behind…overruled")?
        .expect("warning limits at n4: its limit on open files allows 150 connections, not 400")?
        .and_nothing_else()
}

#[test]
fn it_finds_that_the_other_nodes_have_no_room_for_one_nodes_load() -> Result<()> {
    let plan = Plan { network: NetworkKind::Loopback, ..plan(4) };
    let stage = Stage::start(plan.with(&["limits.connections=14", "max_actors=1"]))?;
    let _crowd = Crowd::plain(&stage, &stage.doors(), 44)?;
    Findings::of(&stage, 6)?
        .expect("fault limits at n1 n2 n3 n4: …no room for its connections…limits.connections")?
        .expect("fault limits …no room for its actors…max_actors")
        .map(drop)
}

#[test]
fn it_finds_what_is_wrong_with_etcd_and_the_object_store() -> Result<()> {
    let plan = Plan { network: NetworkKind::Loopback, ..plan(4) };
    let stage = Stage::start(plan.with(&[FEW_CONNECTIONS]))?;
    restart_after(&stage, "n2", r#"sed -i -E 's/^(etcd = \["[^"]*", "[^"]*").*/\1]/' "$1""#)?;
    stage.directory().kill_leader()?;
    fs::remove_dir_all(stage.snapshots_dir().join("_cluster"))?;
    // The election that follows is a passing problem of its own.
    eventually(|| {
        let mut findings = Findings::of(&stage, 6)?
            .expect("warning etcd at n2: it knows fewer than three members")?
            .expect("fault store at n1 n2 n3 n4: …marker is not there…snapshots.url")?;
        findings.0.retain(|line| !line.contains("object store"));
        let members = findings.0.iter().filter(|line| line.contains("doesn't serve it")).count();
        ensure!(members == 1, "one member is down, and it found {findings:#?}");
        findings.expect("fault etcd at n1 …n3 n4: http://…doesn't serve it")?.and_nothing_else()
    })?;

    stage.pause("n3")?;
    Findings::of(&stage, 6)?.expect("fault nodes at n3: ").map(drop)
}

#[test]
fn it_finds_bad_certificates_and_keys() -> Result<()> {
    let (network, directory) = (NetworkKind::Loopback, DirectoryKind::Embedded);
    let stage = Stage::start(Plan { network, directory, ..plan(3) }.with(&[FEW_CONNECTIONS]))?;
    // Nodes reload their files, so the command gets a folder of its own.
    let own = tempfile::tempdir()?;
    let folder = own.path();
    stage.credentials().write(folder)?;
    let doctor = |variables: &[(&str, String)], exit_code| {
        let mut doctor = decant(&stage, "doctor --json");
        doctor.env("DECANT_CREDENTIALS", folder).envs(variables.iter().cloned());
        Findings::by(&mut doctor, exit_code)?
            .expect("warning etcd at n1 n2 n3: it uses the embedded directory")?
            .expect("warning limits …with 3 active nodes, none can be drained")
    };
    doctor(&[("LD_PRELOAD", clock_ahead(810 * 86_400)?)], 0)?
        .expect("warning certificates at n1 n2 n3: credentials.ca expires within 13 days")?
        .expect("warning certificates at n1 n2 n3: credentials.peer_certificate expires")?
        .expect("warning certificates at n1 n2 n3: credentials.door_certificate expires")?
        .expect("warning certificates at wss://…its certificate expires")?
        .and_nothing_else()?;

    fs::write(folder.join(file::TOKEN_KEY), Credentials::generate(&[])?.token_key)?;
    doctor(&[], 6)?.expect("fault clients …a login fails…key")?.and_nothing_else()?;
    let token = [("DECANT_TOKEN", stage.token("operator", &[], false))];
    doctor(&token, 0)?.and_nothing_else()?;
    fs::remove_file(folder.join(file::TOKEN_KEY))?;
    doctor(&[], 0)?.expect("warning clients …no login was tried…--token")?.and_nothing_else()?;
    fs::write(folder.join(file::TOKEN_KEY), &stage.credentials().token_key)?;

    let (key, mut expired) = (rcgen::KeyPair::generate()?, rcgen::CertificateParams::default());
    expired.not_after = (SystemTime::now() - Duration::from_secs(60)).into();
    fs::write(folder.join(file::DOOR_CERTIFICATE), expired.self_signed(&key)?.pem())?;
    fs::write(folder.join(file::DOOR_KEY), key.serialize_pem())?;
    restart_after(
        &stage,
        "n2",
        &format!(r#"sed -i 's|^dir = .*|dir = "{}"|' "$1""#, folder.display()),
    )?;
    let without_tls = format!(r#"tls = false\nurl = "{}""#, stage.client_url("n3"));
    restart_after(&stage, "n3", &format!(r#"sed -i 's|^\[clients]|&\n{without_tls}|' "$1""#))?;
    doctor(&[], 6)?
        .expect("fault nodes at n2: …credentials.door_certificate expired")?
        .expect("fault certificates at n2: credentials.door_certificate has expired")?
        .expect(&format!("fault clients at {}: clients refuse its", stage.client_url("n2")))?
        .expect(&format!("fault clients at {}: the TLS handshake fails", stage.client_url("n3")))?
        .and_nothing_else()
}

#[test]
fn it_finds_a_load_balancer_and_nodes_that_disagree() -> Result<()> {
    let behind = |network, setting| {
        Stage::start(Plan { network, ..plan(4) }.with(&[FEW_CONNECTIONS, setting]))
    };
    let stage = behind(NetworkKind::Haproxy, "balancer.trusted=['192.0.2.1']")?;
    Findings::of(&stage, 0)?
        .expect("warning clients …for this client's address…balancer.trusted")?
        .and_nothing_else()?;
    drop(stage);

    let stage = behind(NetworkKind::HaproxyPassthrough, "balancer.trusted=['192.0.2.1']")?;
    Findings::of(&stage, 6)?
        .expect("fault clients …the TLS handshake fails…PROXY protocol")?
        .and_nothing_else()
}

#[test]
fn it_passes_a_sound_load_balancer_and_finds_one_that_believes_clients() -> Result<()> {
    let plan = Plan { network: NetworkKind::Haproxy, ..plan(4) };
    let stage = Stage::start(plan.with(&[FEW_CONNECTIONS]))?;
    Findings::of(&stage, 0)?.and_nothing_else()?;
    drop(stage);

    // With no balancer in between, nothing checks health, and nothing adds to the header.
    let plan = Plan { network: NetworkKind::Loopback, ..crate::plan(4) };
    let stage = Stage::start(plan.with(&[FEW_CONNECTIONS]))?;
    let table = |url: &str| {
        let keys = "notice_ms = 1\ntrusted = ['127.0.0.0/8']\nheader = 'X-Real-IP'";
        format!("echo \"[balancer]\nurl = '{url}'\n{keys}\" >> \"$1\"")
    };
    restart_after(&stage, "n1", &table(&stage.client_url("n1")))?;
    restart_after(&stage, "n2", &table(&format!("ws://{}/", stage.admin_address("n2"))))?;
    Findings::of(&stage, 6)?
        .expect("fault clients at n1 n2: nothing has asked its /readyz")?
        .expect("fault clients at n3 n4: it has no [balancer] table")?
        .expect("fault clients at wss://…a client can choose its own address")?
        .expect("fault clients at ws://…no WebSocket opens")?
        .and_nothing_else()
}
