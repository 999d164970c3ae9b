//! The Autobahn test suite for WebSocket servers. `scripts/autobahn` installs it and runs these.

use std::{
    collections::BTreeMap,
    env, fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use decant_edge::{EdgeConfig, Limits};
use serde_json::{Value, json};

use crate::{
    network::{DOOR, two_hosts_with},
    server::{Server, config},
};

/// The suite's largest message has 16 MiB, and it never logs in.
fn limits() -> Limits {
    Limits { max_message_bytes: 16 << 20, max_hello_bytes: 16 << 20, ..Limits::default() }
}

/// Runs every case but those for compression, which the edge doesn't offer. Calls `meanwhile` again
/// and again until they are over.
fn assert_conforms(name: &str, url: &str, mut meanwhile: impl FnMut()) {
    let folder = env::var("AUTOBAHN").expect("scripts/autobahn names the suite's folder");
    let (folder, reports) = (Path::new(&folder), format!("reports/{name}"));
    let servers = [json!({ "agent": "decant", "url": url })];
    let spec = json!({
        "outdir": reports, "servers": servers, "cases": ["*"], "exclude-cases": ["12.*", "13.*"]
    });
    let spec_file = folder.join(format!("{name}.json"));
    fs::write(&spec_file, spec.to_string()).unwrap();
    let mut suite = Command::new(folder.join("bin/wstest"));
    suite.current_dir(folder).stdout(Stdio::null());
    let mut suite =
        suite.args(["--mode", "fuzzingclient", "--spec"]).arg(spec_file).spawn().unwrap();
    while suite.try_wait().unwrap().is_none() {
        meanwhile();
    }

    let index = fs::read(folder.join(reports).join("index.json")).unwrap();
    let index: Value = serde_json::from_slice(&index).unwrap();
    let mut verdicts = BTreeMap::<_, Vec<_>>::new();
    for (case, result) in index["decant"].as_object().unwrap() {
        let verdict = ["behavior", "behaviorClose"].map(|key| result[key].as_str().unwrap());
        verdicts.entry(verdict).or_default().push(case);
    }
    for ([verdict, close], cases) in &verdicts {
        let named = if *verdict == "OK" && *close == "OK" { &[] } else { &cases[..] };
        println!("{name}: {} cases are {verdict}, and their close {close} {named:?}", cases.len());
    }
    assert!(verdicts.values().map(Vec::len).sum::<usize>() >= 301, "some cases didn't run");
    assert!(verdicts.keys().flatten().all(|it| ["OK", "NON-STRICT", "INFORMATIONAL"].contains(it)));
}

#[test]
#[ignore = "needs Python 2; scripts/autobahn runs it"]
fn the_edge_conforms() {
    let server = Server::start(EdgeConfig { tls: None, ..config(limits()) });
    let url = format!("ws://{}", server.address);
    assert_conforms("plain", &url, || thread::sleep(Duration::from_millis(100)));
}

#[test]
#[ignore = "needs Python 2; scripts/autobahn runs it"]
fn a_door_conforms_over_tls_while_it_moves() {
    let Some(mut hosts) = two_hosts_with(limits(), None) else { return };
    let mut moved = 0;
    assert_conforms("moving", &format!("wss://{DOOR}"), || {
        moved += hosts[0].move_door(&hosts[1]);
        hosts.swap(0, 1);
    });
    println!("moving: a connection moved {moved} times");
}
