//! Somebody has the monitoring's token, another account on a node's machine, or a hole in the game.

use std::{fs, io::Write, os::unix::fs::PermissionsExt, path::Path, time::Instant};

use anyhow::{Result, ensure};
use decant_admin::{AdminToken, BanRequest, Client, ClientError};
use decant_core::api::operator::Command;
use decant_credentials::file;
use decant_harness::{check, crowd::Crowd, eventually, raw::RawClient, say_skipped};

use crate::{
    command::{Exits, decant, has},
    siege::{Siege, TARGET},
    support::start,
};

#[test]
fn the_token_that_only_reads_sees_the_fleet_and_neither_changes_it_nor_sees_a_state() -> Result<()>
{
    let cluster = start(&[])?;
    let siege = Siege::begin(&cluster)?;
    let token =
        AdminToken::new(fs::read_to_string(cluster.credentials_dir().join(file::READ_TOKEN))?)?;
    let address = cluster.admin_address(TARGET).to_string();
    let reader = Client::new(&address, token, Some(cluster.credentials().ca.as_bytes()))?;
    cluster.wait(async move {
        ensure!(reader.fleet().await?.nodes.iter().all(|node| node.status.is_some()));
        ensure!(reader.node_status("n3").await?.name == "n3");
        let ban = BanRequest { subject: "writer-1".into(), seconds: None, reason: None };
        let refusals = [
            reader.drain("n1", None).await.err(),
            reader.command(Command::Drain).await.err(),
            reader.ban(&ban).await.err(),
            reader.bans().await.err(),
            reader.show_actor(&"ledger/1".parse()?).await.err(),
            reader.delete_actor(&"ledger/1".parse()?).await.err(),
            reader.connections("n1", &Default::default()).await.err(),
        ];
        check!(refusals.iter().all(|it| *it == Some(ClientError::ReadOnly)), "{refusals:?}")
    })?;
    siege.end()
}

#[test]
fn a_named_token_opens_only_its_scope_is_logged_and_ends_with_its_file() -> Result<()> {
    let cluster = start(&[])?;
    let siege = Siege::begin(&cluster)?;
    let path = |name: &str| cluster.credentials_dir().join(name);
    let add = |name: &str| {
        let text = format!("{name}-{}", "x".repeat(16));
        fs::write(path(name), format!("\u{feff}{text}\r\n"))?;
        let (address, ca) = (cluster.admin_address(TARGET).to_string(), &cluster.credentials().ca);
        anyhow::Ok(Client::new(&address, AdminToken::new(text)?, Some(ca.as_bytes()))?)
    };
    let [maria, ci, typo] =
        ["maria.lopez.support.token", "ci.deploy.token", "bob.suport.token"].map(add);
    // What comes of looking at an actor, uncordoning a node, deleting an actor and reading the status.
    let tries = |client: &Client| {
        let client = client.clone();
        cluster.wait(async move {
            let nobody = &"ledger/nobody".parse().expect("an address");
            let outcomes = [
                client.show_actor(nobody).await.err(),
                client.uncordon("n1").await.err(),
                client.delete_actor(nobody).await.err(),
                client.status().await.err(),
            ];
            outcomes.map(|it| match it {
                Some(ClientError::Unauthorized) => 401,
                Some(ClientError::ReadOnly) => 403,
                _ => 200,
            })
        })
    };
    let (maria, ci, typo) = (&maria?, &ci?, &typo?);
    let expected = [[200, 403, 403, 200], [403, 200, 403, 200], [401; 4]];
    let comes_to = |expected| {
        eventually(|| {
            let found = [maria, ci, typo].map(tries);
            check!(found == expected, "they got {found:?}")
        })
    };
    comes_to(expected)?;
    eventually(|| {
        let (log, warnings) = (cluster.log(TARGET), cluster.status(TARGET)?.warnings);
        let says = |name, deed| log.lines().any(|it| it.contains(name) && it.contains(deed));
        ensure!(says("maria.lopez", "looked at an actor") && says("\"ci\"", "Uncordon"), "{log}");
        check!(warnings.iter().any(|it| it.contains("bob.suport.token")), "{warnings:?}")
    })?;
    fs::remove_file(path("maria.lopez.support.token"))?;
    comes_to([[401; 4], expected[1], expected[2]])?;
    siege.end()
}

#[test]
fn named_tokens_keep_their_scopes_through_a_drain_and_a_kill() -> Result<()> {
    let cluster = start(&[])?;
    let (crowd, path) =
        (Crowd::start(&cluster)?, |name| cluster.credentials_dir().join(format!("{name}.token")));
    RawClient::joined(&cluster, "n1", "counter/1").ask("add")?;
    cluster.move_actor(&"counter/1".parse()?, "n2", Default::default())?;
    let [maria, ci, prometheus] = ["maria.support", "ci.deploy", "prometheus.read"].map(|name| {
        let mut own_copy = tempfile::NamedTempFile::new()?;
        write!(own_copy, "{name}-{}", "x".repeat(16))?;
        fs::copy(&own_copy, path(name)).map(|_| own_copy)
    });
    let (maria, ci, prometheus) = (&maria?, &ci?, &prometheus?);
    let run = |token: &tempfile::NamedTempFile, node: &str, line: &str, code| {
        let mut command = decant(&cluster, line);
        command.env("DECANT_ADMIN", cluster.admin_address(node).to_string());
        command.env("DECANT_ADMIN_TOKEN_FILE", token.path()).exits_with(code)
    };
    let scopes_hold_at = |node: &str| {
        eventually(|| run(maria, node, "actor show counter/1", 0))?;
        eventually(|| run(prometheus, node, "top", 0))?;
        [(maria, "drain n4"), (prometheus, "drain n4"), (ci, "actor show counter/1")]
            .into_iter()
            .try_for_each(|(token, line)| has(&run(token, node, line, 4)?, "scope"))
    };
    scopes_hold_at("n1")?;

    has(&run(ci, "n1", "drain n2", 0)?, "safe to switch off")?;
    scopes_hold_at("n2")?;
    run(ci, "n2", "uncordon n2", 0)?;
    eventually(|| {
        let log = cluster.log("n2") + &cluster.log("n4");
        let says = |name, deed| log.lines().any(|it| it.contains(name) && it.contains(deed));
        check!(says("\"ci\"", "Drain") && says("maria", "refused"), "{log}")
    })?;

    cluster.kill("n3")?;
    cluster.restart("n3")?;
    cluster.wait_settled()?;
    scopes_hold_at("n3")?;

    // A token that is revoked while a node is down doesn't come back with it.
    cluster.kill("n3")?;
    fs::remove_file(path("ci.deploy"))?;
    cluster.restart("n3")?;
    cluster.wait_settled()?;
    has(&run(ci, "n3", "drain n4", 4)?, "token")?;
    ensure!(cluster.status("n4")?.drain.is_none(), "a refused drain has begun");
    crowd.finish().map(drop)
}

#[test]
#[ignore = "it only prints times"]
fn times_of_named_tokens() -> Result<()> {
    let cluster = start(&[])?;
    let (address, ca) = (cluster.admin_address("n1").to_string(), &cluster.credentials().ca);
    for count in [1, 2000] {
        for number in 1..=count {
            let file = cluster.credentials_dir().join(format!("{number:04}.read.token"));
            fs::write(file, format!("{number:032}"))?;
        }
        let token = AdminToken::new(format!("{count:032}"))?;
        let (last, began) = (Client::new(&address, token, Some(ca.as_bytes()))?, Instant::now());
        let ask = || anyhow::Ok(cluster.tasks().block_on(last.status()).map(drop)?);
        eventually(ask)?;
        let accepted = began.elapsed();
        (0..1000).try_for_each(|_| ask())?;
        let request = (began.elapsed() - accepted) / 1000;
        println!(
            "{count} tokens: the last counts after {accepted:.1?}, a request takes {request:.1?}"
        );
    }
    Ok(())
}

/// Fails if other users may use anything in the folder, and returns how many files it has.
fn count_private_files(folder: &Path) -> Result<usize> {
    let mut files = 0;
    // The cluster may delete any of them meanwhile.
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let Ok(metadata) = entry.metadata() else { continue };
        let mode = metadata.permissions().mode();
        ensure!(mode & 0o077 == 0, "{} has the mode {mode:o}", entry.path().display());
        files += if metadata.is_dir() { count_private_files(&entry.path())? } else { 1 };
    }
    Ok(files)
}

#[test]
fn logs_stores_backups_and_an_embedded_directory_are_private_to_their_user() -> Result<()> {
    let cluster = start(&[])?;
    let (siege, scratch) = (Siege::begin(&cluster)?, tempfile::tempdir()?);
    let [backup, directory] = ["backup", "directory"].map(|name| scratch.path().join(name));
    fs::create_dir(&backup)?;
    decant(&cluster, &format!("backup file://{}", backup.display())).exits_with(0)?;
    let serve = format!("directory serve --listen 127.0.0.1:0 --data {}", directory.display());
    let _server = cluster.spawn(decant(&cluster, &serve))?;
    for folder in [cluster.data_dir(TARGET), cluster.snapshots_dir(), backup, directory] {
        eventually(|| {
            check!(count_private_files(&folder).map_or(true, |it| it > 0), "{folder:?} is empty")
        })?;
        count_private_files(&folder)?;
    }
    siege.end()
}

#[test]
fn the_threads_that_run_the_games_code_have_no_capabilities() -> Result<()> {
    const NONE: &str = "CapPrm:\t0000000000000000";
    if fs::read_to_string("/proc/self/status")?.contains(NONE) {
        say_skipped("its nodes would have no capabilities to lose, so run it as root");
        return Ok(());
    }
    let cluster = start(&[])?;
    let siege = Siege::begin(&cluster)?;
    let mut player = RawClient::joined(&cluster, "n1", "counter/1");
    cluster.move_actor(&"counter/1".parse()?, TARGET, Default::default())?;
    player.ask("blocking_effect")?;
    // After a slow turn, the next goes to a worker.
    for _ in 0..2 {
        player.post(None, "dawdle", "/dev/null");
        player.answer()?;
    }

    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(TARGET)?))?.flatten();
    let threads: Vec<_> =
        threads.flat_map(|it| fs::read_to_string(it.path().join("status"))).collect();
    let named = |name: &str| {
        let line = format!("Name:\t{name}");
        threads.iter().filter(move |status| status.starts_with(&line))
    };
    for name in ["loop", "slow", "effects"] {
        ensure!(named(name).count() > 0, "no thread is called {name}");
    }
    for status in ["loop", "quick", "slow", "bulk", "effects"].into_iter().flat_map(named) {
        ensure!(status.contains(NONE) && status.contains("NoNewPrivs:\t1"), "{status}");
    }
    ensure!(named("clients").all(|status| !status.contains(NONE)), "doors need theirs");
    siege.end()
}

#[test]
fn the_token_that_only_reads_does_not_learn_the_key_that_places_actors() -> Result<()> {
    let cluster = start(&[])?;
    let token = fs::read_to_string(cluster.credentials_dir().join(file::READ_TOKEN))?;
    let key = serde_json::to_string(&cluster.status(TARGET)?.address_key)?;
    for path in ["/v1/status", "/v1/nodes/n3/status", "/v1/fleet", "/v1/cluster", "/metrics"] {
        let answer = cluster.admin_get(TARGET, path, token.trim())?;
        ensure!(answer.contains("200 OK") && !answer.contains(&key), "{path} shows the key");
    }
    Ok(())
}
