//! `--dev`.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use decant_harness::{
    cluster::{Process, tethered},
    raw::RawClient,
};
use decant_wire::Code;
use rustix::process::{Pid, Signal, kill_process};
use tungstenite::Connector;

use crate::{GAME, eventually};

/// The local addresses, as the kernel prints them, of the process's listening sockets.
fn listeners(pid: u32) -> Vec<String> {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let files: Vec<_> = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok()).collect();
    let tables =
        ["tcp", "tcp6"].map(|table| fs::read_to_string(format!("/proc/{pid}/net/{table}")));
    let tables: String = tables.into_iter().flatten().collect();
    let rows = tables.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
    rows.filter(|row| row[3] == "0A" && files.contains(&format!("socket:[{}]", row[9]).into()))
        .map(|row| row[1].to_owned())
        .collect()
}

#[test]
fn development_mode_works_alone_stays_on_the_loopback_and_leaves_nothing_behind() {
    let mut command = tethered(GAME);
    let mut node = Process(
        command
            .args(["--dev", "--port=0"])
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(node.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("one replica"));
    let [url, token, _admin, credentials] =
        [(); 4].map(|()| lines.next().unwrap().split_whitespace().nth(1).unwrap().to_owned());

    let listeners = listeners(node.0.id());
    assert_eq!(listeners.len(), 4, "peers, clients, admin and the directory");
    assert!(listeners.iter().all(|address| address.starts_with("0100007F:")), "{listeners:?}");

    let refusal = RawClient::at(&url, Connector::Plain).hello("", None).unwrap_err();
    assert_eq!(refusal.code, Code::Denied);
    // What was printed works at once.
    let mut player = RawClient::at(&url, Connector::Plain);
    player.hello(&token, None).unwrap();
    player.join("counter/1").unwrap();
    assert_eq!(player.ask("add"), Ok(1));

    kill_process(Pid::from_child(&node.0), Signal::INT).unwrap();
    assert!(eventually("it exits", || node.0.try_wait().unwrap()).success());
    assert!(!Path::new(&credentials).parent().unwrap().exists());
}

/// Starts development mode in this folder, and returns its URL and token too.
fn start_in(folder: &Path, mut command: Command) -> (Process, String, String) {
    command.args(["--dev", "--port=0", "--data", "kept here"]).current_dir(folder);
    let mut node = Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let mut lines = BufReader::new(node.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("all kept in"));
    let [url, token] =
        [(); 2].map(|()| lines.next().unwrap().split_whitespace().nth(1).unwrap().to_owned());
    (node, url, token)
}

#[test]
fn development_mode_with_a_data_folder_comes_back_with_its_actors_and_keys() {
    let folder = tempfile::tempdir().unwrap();
    let mut first_token = None;
    for (count, signal) in (1..).zip([Signal::INT, Signal::KILL, Signal::INT]) {
        let (mut node, url, token) = start_in(folder.path(), tethered(GAME));
        let mut player = RawClient::at(&url, Connector::Plain);
        player.hello(first_token.get_or_insert(token), None).unwrap();
        player.join("counter/1").unwrap();
        assert_eq!(player.ask("add"), Ok(count));
        kill_process(Pid::from_child(&node.0), signal).unwrap();
        eventually("it exits", || node.0.try_wait().unwrap());
    }
}

#[test]
fn development_mode_only_warns_of_a_state_that_has_changed_its_shape() {
    let folder = tempfile::tempdir().unwrap();
    for (game, warns) in [("lots-1", false), ("lots-2-gems-unversioned", true)] {
        let (mut command, log) = (tethered(GAME), folder.path().join(game));
        command.args(["--dev", "--port=0", "--data=kept"]).current_dir(&folder);
        command.env("SCENARIO_GAME", game).stderr(fs::File::create(&log).unwrap());
        let mut node = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(node.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.next().expect("it starts").unwrap().contains("all kept in"));
        kill_process(Pid::from_child(&node.0), Signal::INT).unwrap();
        eventually("it exits", || node.0.try_wait().unwrap());
        let log = fs::read_to_string(log).unwrap();
        assert_eq!(log.contains("a cluster would refuse this build"), warns, "{log}");
    }
}

#[test]
fn development_mode_keeps_an_actor_through_an_edit_and_its_undoing() {
    let folder = tempfile::tempdir().unwrap();
    let (first, edited) = (("lots-1", None), ("lots-2-gems-unversioned", Some(1)));
    for (gold, (game, gems)) in (1..).zip([first, edited, first]) {
        let mut command = tethered(GAME);
        command.env("SCENARIO_GAME", game);
        let (mut node, url, token) = start_in(folder.path(), command);
        let mut player = RawClient::at(&url, Connector::Plain);
        player.hello(&token, None).unwrap();
        player.join("lot/1").unwrap();
        player.post(None, "bid", 1);
        assert_eq!(player.reply::<(u64, Option<u64>)>(), Ok((gold, gems)));
        kill_process(Pid::from_child(&node.0), Signal::INT).unwrap();
        eventually("it exits", || node.0.try_wait().unwrap());
    }
}
