//! A bad configuration stops the start, and names the key.

use std::{fs, net::TcpListener, path::Path, process::Command};

use decant_credentials::Credentials;
use decant_harness::cluster::set;
use decant_node::Config;

use crate::GAME;

const REFERENCE: &str = include_str!("../../../../docs/configuration.md");
const GOOD: &str = r#"
name = "one"
data_dir = "data"
credentials.dir = "credentials"
peers.listen = "127.0.0.1:0"
clients.listen = "127.0.0.1:0"
admin.listen = "127.0.0.1:0"
directory.embedded = "127.0.0.1:1"
snapshots.url = "file:///tmp"
"#;

/// What a node says as it refuses to start. `timeout` ends one that starts after all.
fn complaint(folder: &Path, text: &str) -> String {
    let path = folder.join("node.toml");
    fs::write(&path, text).unwrap();
    let mut node = Command::new("timeout");
    let output = node.args(["-sKILL", "20", GAME, "--config"]).arg(path).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{text}\n{said}");
    said
}

fn with(setting: &str) -> String {
    let mut table = GOOD.parse().unwrap();
    set(&mut table, setting).unwrap();
    table.to_string()
}

#[test]
fn a_bad_configuration_names_the_key() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    Credentials::generate(&[]).unwrap().write(&folder.join("credentials")).unwrap();
    Credentials::generate(&[]).unwrap().write(&folder.join("foreign")).unwrap();
    fs::write(folder.join("short"), "hunter2").unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let listeners = ["peers", "clients", "admin"]
        .map(|port| format!("{port}.listen={}", taken.local_addr().unwrap()));
    let settings = [
        "colour=red",
        "name=a/b",
        "tls=maybe",
        "data_dir=short",
        "peers.lisen=127.0.0.1:1",
        "peers.listen=nowhere",
        "clients.url=http://example.com",
        "balancer.url=play.example.com",
        "stop_within_ms=0",
        "balancer.lisen=1",
        "directory.etcd=['http://127.0.0.1:1']",
        "directory.ca=absent",
        "snapshots.url=ftp://example.com/decant",
        "snapshots.url=file://relative/folder",
        "snapshots.url=file:///no/such/folder",
        "snapshots.endpoint=http://127.0.0.1:1",
        "credentials.dir=absent",
        "credentials.token_key=short",
        "credentials.admin_token=short",
        "credentials.door_certificate=short",
        "credentials.door_key=foreign/door.key",
        "credentials.peer_key=foreign/peer.key",
        "limits.connections=-1",
        "canary_share=5",
        "pool=\"big machines\"",
        "memory_bytes=0",
        "max_state_bytes=0",
        "protocol.replicas=2",
        "protocol.failure_timeout_ms=100",
        "log.level=loud",
    ];
    for setting in settings.into_iter().chain(listeners.iter().map(String::as_str)) {
        let (said, key) = (complaint(folder, &with(setting)), setting.split('=').next().unwrap());
        assert!(said.contains(&format!(" {key}: ")), "{setting} gave: {said}");
    }

    let balancer = |more| with(&format!("balancer={{ url = 'wss://example.com/', {more} }}"));
    let others = [
        (balancer("trusted = ['10.0.0.0/8']"), " balancer.trusted: "),
        (balancer("proxy_protocol = true"), " balancer.trusted: "),
        (balancer("proxy_protocol = true, trusted = ['anybody']"), " balancer.trusted[0]: "),
        (balancer("notice_ms = 90000"), " balancer.notice_ms: "),
        (with("peers.listen=0.0.0.0:0"), " peers.advertise: "),
        (GOOD.replace("name = \"one\"", ""), " name: this key is required"),
        (GOOD.replace("snapshots.url", "#"), " snapshots.url: this key is required"),
        (GOOD.replace("admin.listen", "admin.advertise"), " admin.listen: this key is required"),
        (GOOD.replace("\"data\"", "\"data"), "line 3 "),
    ];
    for (text, expected) in others {
        let said = complaint(folder, &text);
        assert!(said.contains(expected), "{text} gave: {said}");
    }
}

#[test]
fn times_under_which_a_promise_cannot_hold_are_refused() {
    let cases: [(&[&str], &str); 8] = [
        (&["protocol.session_timeout_ms=1000"], "session_timeout_ms: it must be at least 2000"),
        (&["protocol.failure_timeout_ms=200000"], "session_timeout_ms: it must be at least 200000"),
        (&["protocol.failure_timeout_ms=1300"], "failure_timeout_ms: it must be at least 1500"),
        (
            &["protocol.lease_ms=200", "protocol.failure_timeout_ms=500"],
            "failure_timeout_ms: it must be at least 900",
        ),
        (&["protocol.commit_interval_us=400000"], "lease_ms: it must be at least 1350"),
        (&["protocol.commit_interval_us=900000"], "commit_interval_us: it must be at most 500000"),
        (&["protocol.step_us=2000000"], "step_us: it must be at most 100000"),
        (&["protocol.ack_delay_us=9000000"], "ack_delay_us: it must be at most 200000"),
    ];
    for (settings, expected) in cases {
        let mut table = GOOD.parse().unwrap();
        settings.iter().for_each(|setting| set(&mut table, setting).unwrap());
        let said = Config::parse(&table.to_string(), Path::new("/")).unwrap_err().to_string();
        assert!(said.contains(expected), "{settings:?} gave: {said}");
    }
}

#[test]
fn a_setting_that_would_be_misread_is_refused() {
    let etcd = |url| format!("directory = {{ etcd = ['{url}'] }}");
    let cases = [
        ("zone = 'eu-1a '", "zone: it begins or ends with white space"),
        ("zone = 'eu\u{200b}-1a'", "zone: it has an invisible character"),
        ("zone = 'eu–1a'", "zone: use only ASCII"),
        ("zone = '\"eu-1a\"'", "zone: it has a second pair of quotes"),
        ("zone = ''", "zone: it is empty"),
        ("zone = '{{ zone }}'", "zone: `~`, variables"),
        ("data_dir = '~/decant'", "data_dir: `~`, variables"),
        ("data_dir = '${STATE_DIRECTORY}'", "data_dir: `~`, variables"),
        ("data_dir = '/srv/$USER'", "data_dir: `~`, variables"),
        ("data_dir = '%S/decant'", "data_dir: `~`, variables"),
        ("snapshots = { url = 's3://bucket/$(CLUSTER)' }", "snapshots.url: `~`, variables"),
        ("backups = { url = 's3://bucket/backups' }", "backups.url: leave it out"),
        ("memory_bytes = 2048", "memory_bytes: it counts bytes"),
        ("protocol = { log_limit_bytes = 0 }", "protocol.log_limit_bytes: it counts bytes"),
        ("protocol = { sleep_after_ms = 0 }", "protocol.sleep_after_ms: it must be above 0"),
        ("balancer = { url = 'wss://ann:sesame@example.com/' }", "balancer.url: a user or"),
        (&etcd("http://root:sesame@a:2379"), "directory.etcd: a user or a password"),
        (&etcd("http://a:2379,http://b:2379"), "directory.etcd: it is no URL"),
        (&etcd("http://a:2379/decant"), "directory.etcd: give each member"),
        (&etcd("http://a:2379 "), "directory.etcd[0]: it begins or ends"),
    ];
    let parse = |setting: &str| {
        let mut table: toml::Table = GOOD.parse().unwrap();
        table.extend(setting.parse::<toml::Table>().unwrap());
        Config::parse(&table.to_string(), Path::new("/"))
    };
    for (setting, expected) in cases {
        let said = parse(setting).expect_err(setting).to_string();
        assert!(said.contains(expected) && !said.contains("sesame"), "{setting} gave: {said}");
    }
    let hook = "hook = ['sh', '-c', 'announce \"$ADDRESS\" ']";
    parse(&format!("doors = {{ interface = 'eth0', port = 1, addresses = ['10.0.8.1'], {hook} }}"))
        .unwrap();
    parse("data_dir = '/srv/my game~2/données'").unwrap();
}

#[test]
fn a_secret_written_in_place_of_its_path_is_not_repeated() {
    let folder = tempfile::tempdir().unwrap();
    for line in ["credentials.token_key = \"sesame\"", "credentials.token_key = sesame!"] {
        assert!(!complaint(folder.path(), &format!("{GOOD}{line}")).contains("sesame"));
    }
}

#[test]
fn the_reference_has_an_example_that_loads_and_the_true_defaults() {
    let example = REFERENCE.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    let load = |extra: &str| Config::parse(&format!("{example}{extra}"), Path::new("/")).unwrap();
    let defaults: Vec<_> = (REFERENCE.lines())
        .filter_map(|row| {
            let (key, rest) = row.strip_prefix("| `")?.split_once("` | `")?;
            let line = format!("{key} = {}\n", rest.split_once("` |")?.0);
            line.parse::<toml::Table>().is_ok().then_some(line)
        })
        .collect();
    assert!(defaults.len() > 15, "the tables have changed their form");
    for line in defaults {
        let same = format!("{:?}", load(&line)) == format!("{:?}", load(""));
        assert!(same, "docs/configuration.md gives a wrong default: {line}");
    }
}
