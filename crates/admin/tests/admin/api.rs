//! The API, as its client and as strangers see it.

use std::time::Duration;

use decant_admin::{AdminToken, Client, ClientError};
use decant_core::api::objects::ObjectError;
use decant_core::api::{
    directory::{Outcome, Txn},
    errors::Halt,
    operator::{DrainStatus, Notice, Refusal},
};
use decant_credentials::Credentials;
use decant_directory::{Backend, Directory, Options, embedded};
use decant_wire::Address;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::scripted::Scripted;

async fn raw(address: &str, request: &str, authorization: &str, body: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!("{request} HTTP/1.1\r\nconnection: close\r\n{authorization}");
    let request = format!("{head}content-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    // A server that refuses a request may reset the connection once it has answered.
    let _ = stream.read_to_end(&mut answer).await;
    String::from_utf8_lossy(&answer).into()
}

fn bearer(token: &str) -> String {
    format!("authorization: Bearer {token}\r\n")
}

#[tokio::test]
async fn any_node_passes_an_order_to_the_node_concerned() {
    let fleet = Scripted::start(3, true).await;
    fleet.client.drain("node-3", None).await.unwrap();
    assert!(fleet.client.node_status("node-3").await.unwrap().drain.is_some());
    assert!(fleet.client.status().await.unwrap().drain.is_none());
    assert_eq!(fleet.client.at(&fleet.addresses[2]).ready().await, Ok(false));
    fleet.client.uncordon("node-3").await.unwrap();
    assert_eq!(fleet.client.at(&fleet.addresses[2]).ready().await, Ok(true));

    fleet.world().cluster.directory_reachable = false;
    assert_eq!(fleet.client.drain("node-2", None).await, Err(Refusal::DirectoryUnreachable.into()));
    assert_eq!(
        fleet.client.drain("a/b c", None).await,
        Err(ClientError::UnknownNode("a/b c".into()))
    );

    let room: Address = "room/7".parse().unwrap();
    fleet.world().owners.insert(room.clone(), 1);
    assert_eq!(fleet.client.move_actor(&room, "node-3", 0).await.unwrap().node, "node-3");
}

/// The first node's requests for the last go to a port that never answers.
async fn cut(fleet: &Scripted) -> TcpListener {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let last = fleet.addresses.len() - 1;
    fleet.world().cut = Some((0, last, silent.local_addr().unwrap().to_string()));
    silent
}

#[tokio::test]
async fn lists_and_orders_go_through_a_third_node_between_two_that_have_lost_each_other() {
    let fleet = Scripted::start(5, false).await;
    let _silent = cut(&fleet).await;
    let page = fleet.client.list_actors(Default::default()).await.unwrap();
    assert_eq!((page.actors.len(), page.missing), (1, Vec::new()));
    fleet.client.drain("node-5", None).await.unwrap();
    assert!(fleet.world().nodes[4].drain.is_some());
    assert_eq!(fleet.world().drains_ordered, 1);
}

#[tokio::test]
async fn a_list_names_a_node_that_no_way_reaches() {
    let fleet = Scripted::start(3, false).await;
    // Nothing can listen at port 0.
    fleet.world().cluster.members[2].identity.admin_address = "127.0.0.1:0".into();
    let page = fleet.client.list_actors(Default::default()).await.unwrap();
    assert_eq!((page.actors.len(), page.missing), (0, vec!["node-3".into()]));
}

#[tokio::test]
async fn a_sick_node_is_alive_but_not_ready() {
    let fleet = Scripted::start(1, false).await;
    fleet.world().nodes[0].health.is_avoided = true;
    let answer = raw(&fleet.addresses[0], "GET /readyz", "", "").await;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("sick"), "{answer}");
    assert!(raw(&fleet.addresses[0], "GET /healthz", "", "").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn an_order_never_hits_a_node_that_took_over_anothers_address() {
    let fleet = Scripted::start(3, false).await;
    fleet.world().cluster.members[1].identity.admin_address = fleet.addresses[2].clone();
    assert_eq!(
        fleet.client.drain("node-2", None).await,
        Err(ClientError::UnknownNode("node-2".into()))
    );
    assert!(fleet.world().nodes.iter().all(|node| node.drain.is_none()));
}

#[tokio::test]
async fn many_actors_are_located_in_pages_and_in_order() {
    let fleet = Scripted::start(1, false).await;
    let long = |n| Address::new("player", &format!("{n:0>248}")).unwrap();
    let actors: Vec<_> = (0..4_500).map(long).collect();
    let locations = fleet.client.locate(&actors).await.unwrap();
    assert!(locations.iter().map(|location| &location.actor).eq(&actors));
}

#[tokio::test]
async fn nothing_is_told_or_done_without_the_token() {
    let fleet = Scripted::start(1, false).await;
    let token = &fleet.credentials.admin_token;
    let documented = include_str!("../../../../docs/admin-api.md").split('`');
    let requests = documented.filter(|it| it.starts_with("GET /") || it.starts_with("POST /"));
    let open = ["GET /", "GET /healthz", "GET /readyz"];
    let guarded: Vec<_> = requests.filter(|request| !open.contains(request)).collect();
    assert!(guarded.len() >= 16, "{guarded:?}");

    let basic = format!("authorization: Basic {token}\r\n");
    let near_misses = [bearer(""), bearer(&token[1..]), bearer(&format!("{token}0")), basic];
    for request in guarded.iter().map(|request| request.replace("NAME", "node-1")) {
        for authorization in near_misses.iter().chain([&String::new()]) {
            let answer = raw(&fleet.addresses[0], &request, authorization, "").await;
            assert!(answer.starts_with("HTTP/1.1 401"), "{request}: {answer}");
            assert!(fleet.world().nodes[0].drain.is_none());
        }
        let answer = raw(&fleet.addresses[0], &request, &bearer(token), "").await;
        assert!(!["401", "404", "405"].contains(&&answer[9..12]), "{request}: {answer}");
        fleet.world().set_drained(0, None);
    }
    assert!(!format!("{:?}", fleet.client).contains(token));
    assert!(AdminToken::new("").is_err());
}

#[tokio::test]
async fn the_token_is_not_shown_to_a_server_of_another_authority() {
    let fleet = Scripted::start(1, true).await;
    let token = AdminToken::new(&fleet.credentials.admin_token).unwrap();
    let other = Credentials::generate(&[]).unwrap().ca;
    let client = Client::new(&fleet.addresses[0], token, Some(other.as_bytes())).unwrap();
    let error = client.status().await.unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");
}

#[tokio::test]
async fn a_port_with_tls_answers_only_health_checks_without_it() {
    let fleet = Scripted::start(1, true).await;
    let token = bearer(&fleet.credentials.admin_token);
    let statuses =
        [("/healthz", 200), ("/readyz", 200), ("/v1/status", 404), ("/metrics", 404), ("/", 404)];
    for (path, status) in statuses {
        let answer = raw(&fleet.addresses[0], &format!("GET {path}"), &token, "").await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{path}: {answer}");
    }
    let answer = raw(&fleet.addresses[0], "POST /v1/nodes/node-1/drain", &token, "").await;
    assert!(!answer.starts_with("HTTP/1.1 200") && fleet.world().nodes[0].drain.is_none());
}

#[tokio::test]
async fn a_bad_request_is_explained() {
    let fleet = Scripted::start(1, false).await;
    let token = bearer(&fleet.credentials.admin_token);
    let answer = raw(&fleet.addresses[0], "POST /v1/where", &token, r#"{"actors":["room"]}"#).await;
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("KIND/KEY"), "{answer}");
}

/// A misspelt key, or an option that doesn't exist, would else leave an order wider than it was meant.
#[tokio::test]
async fn no_request_is_carried_out_with_a_key_or_a_query_that_is_unknown() {
    let fleet = Scripted::start(1, false).await;
    let token = bearer(&fleet.credentials.admin_token);
    let is_refused = async |request: &str, body: &str| {
        let answer = raw(&fleet.addresses[0], request, &token, body).await;
        let is_explained = answer.starts_with("HTTP/1.1 400") && answer.contains("dry_run");
        assert!(is_explained, "{request} {body}: {answer}");
    };
    let documented = include_str!("../../../../docs/admin-api.md").split('`');
    for request in documented.filter(|it| it.starts_with("POST /")) {
        let request = request.replace("NAME", "node-1");
        is_refused(&request, r#"{"dry_run": true}"#).await;
        is_refused(&format!("{request}?dry_run=true"), "").await;
    }
    for command in [
        r#"{"drain_within": {"ms": 1, "dry_run": true}}"#,
        r#"{"treat": ["room/7", {"parked": {"action": "discard", "dry_run": true}}]}"#,
        r#"{"backup": {"write": {"dry_run": true}}}"#,
    ] {
        is_refused("POST /v1/command", &format!(r#"{{"command": {command}}}"#)).await;
    }
    for nothing in ["", "null", "{}"] {
        let answer = raw(&fleet.addresses[0], "POST /v1/nodes/node-1/uncordon", &token, nothing);
        assert!(answer.await.starts_with("HTTP/1.1 200"), "{nothing}");
    }
}

#[tokio::test]
async fn a_stuck_or_silent_node_is_named_and_hides_no_other() {
    let fleet = Scripted::start(4, false).await;
    let what = "room/7 has been in `play` for 3 s";
    fleet.world().stuck.insert(1, what.into());
    fleet.servers[2].abort();
    for index in [0, 3] {
        fleet.world().nodes[index].problems.push("the disk is full".into());
    }

    assert_eq!(fleet.client.drain("node-2", None).await, Err(ClientError::Stuck(what.into())));
    assert!(fleet.world().nodes[1].drain.is_none());
    assert!(raw(&fleet.addresses[1], "GET /healthz", "", "").await.starts_with("HTTP/1.1 503"));
    assert!(raw(&fleet.addresses[0], "GET /healthz", "", "").await.starts_with("HTTP/1.1 200"));

    let problems = fleet.client.fleet().await.unwrap().problems;
    let problems: Vec<_> = problems.iter().map(ToString::to_string).collect();
    assert_eq!(problems.len(), 3, "{problems:?}");
    assert!(problems[0].starts_with("node-3: no answer"));
    assert_eq!(problems[1], "node-1, node-4: the disk is full");
    assert!(problems[2].starts_with("node-2") && problems[2].ends_with(what));
}

#[tokio::test]
async fn metrics_count_notices_and_outlive_a_stuck_loop() {
    let fleet = Scripted::start(1, false).await;
    let token = bearer(&fleet.credentials.admin_token);
    fleet.metrics[0].observe(&Notice::Pause(Duration::from_millis(10)));
    fleet.metrics[0].observe(&Notice::Commit(Duration::from_millis(3)));
    let took = Duration::from_millis(10);
    fleet.metrics[0].observe_object_request("put", None, 500, took);
    fleet.metrics[0].observe_object_request("get", Some(&ObjectError::Missing), 0, took);
    fleet.world().nodes[0].counters.redirects = 42;
    fleet.world().nodes[0].parked_inputs = 7;
    let blocked = Some("no room".into());
    fleet.world().nodes[0].drain = Some(DrainStatus { blocked, ..DrainStatus::default() });
    fleet.world().cluster.members[0].replicas_short = 1;
    let text = raw(&fleet.addresses[0], "GET /metrics", &token, "").await;
    for line in [
        "decant_pause_seconds_bucket{le=\"0.008\"} 0",
        "decant_pause_seconds_bucket{le=\"0.016\"} 1",
        "decant_commit_seconds_count 1",
        "decant_redirects_total 42",
        r#"decant_object_requests_total{request="get"} 1"#,
        r#"decant_object_bytes_total{request="put"} 500"#,
        r#"decant_object_errors_total{request="get",error="missing"} 1"#,
        r#"decant_object_errors_total{request="put",error="unavailable"} 0"#,
        r#"decant_object_request_seconds_sum{request="put"} 0.01"#,
        "decant_parked_inputs 7.0",
        "decant_drain_blocked 1.0",
        "decant_replicas_short 1.0",
        "decant_stuck 0",
    ] {
        assert!(text.lines().any(|it| it == line), "no {line} in {text}");
    }
    for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(
            include_str!("../../../../docs/admin-api.md").contains(name),
            "{name} is not documented"
        );
    }

    fleet.world().stuck.insert(0, "a turn".into());
    let text = raw(&fleet.addresses[0], "GET /metrics", &token, "").await;
    assert!(text.contains("decant_stuck 1") && text.contains("decant_commit_seconds_count 1"));
}

async fn with_a_directory() -> (Scripted, Directory, tempfile::TempDir) {
    let (fleet, folder) = (Scripted::start(1, false).await, tempfile::tempdir().unwrap());
    let server = embedded::Server::bind(([127, 0, 0, 1], 0).into(), folder.path()).await.unwrap();
    let options = Options {
        backend: Backend::Embedded(server.address()),
        data_folder: None,
        may_found: true,
    };
    tokio::spawn(server.run());
    let directory = Directory::start(options, drop).unwrap();
    fleet.world().directory = Some(directory.clone());
    while directory.cluster().is_none() || !directory.is_read() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    (fleet, directory, folder)
}

#[tokio::test]
async fn bans_go_by_the_nodes_corrected_time() {
    let (fleet, _directory, _folder) = with_a_directory().await;
    fleet.world().nodes[0].is_wall_time_checked = true;
    for subject in ["eve", "mallory"] {
        let request =
            decant_admin::BanRequest { subject: subject.into(), seconds: Some(60), reason: None };
        fleet.client.ban(&request).await.unwrap();
    }
    let ends = fleet.client.bans().await.unwrap().into_iter().map(|it| it.ban.until.unwrap().0);
    assert_eq!(Vec::from_iter(ends), [60_000_000; 2]);
}

#[tokio::test]
async fn a_node_that_has_not_compared_its_clock_gives_no_ban_an_end() {
    let (fleet, _directory, _folder) = with_a_directory().await;
    fleet.world().nodes[0].is_wall_time_checked = false;
    let token = bearer(&fleet.credentials.admin_token);
    for (body, status) in
        [(r#"{"subject": "eve", "seconds": 60}"#, "409"), (r#"{"subject": "mallory"}"#, "200")]
    {
        let response = raw(&fleet.addresses[0], "POST /v1/bans", &token, body).await;
        assert_eq!(&response[9..12], status, "{response}");
    }
    let banned = fleet.client.bans().await.unwrap().into_iter().map(|it| it.subject);
    assert_eq!(Vec::from_iter(banned), ["mallory"]);
}

#[tokio::test]
async fn a_quarantine_is_listed_and_lifted() {
    let (fleet, directory, _folder) = with_a_directory().await;
    let write = vec![("quarantine/room/7".into(), Some(r#""play""#.into()))];
    while directory.transact(Txn { expect: vec![], write: write.clone() }).await != Outcome::Won {}

    let listed = async |count| loop {
        match fleet.client.quarantined().await.unwrap() {
            all if all.len() == count => break all,
            _ => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    let patience = Duration::from_secs(30);
    let all = tokio::time::timeout(patience, listed(1)).await.unwrap();
    assert_eq!((&*all[0].actor, &*all[0].message), ("room/7", "play"));
    fleet.client.lift_quarantine(&"room/7".parse().unwrap()).await.unwrap();
    tokio::time::timeout(patience, listed(0)).await.unwrap();
}

/// The 33rd node would ask for the second group, and the third group's delegate meets a silent member.
#[tokio::test]
async fn a_large_fleet_has_every_report_though_a_delegate_is_down() {
    let fleet = Scripted::start(70, false).await;
    [32, 66].into_iter().for_each(|index| fleet.servers[index].abort());
    let found = fleet.client.fleet().await.unwrap();
    let own =
        |it: &&decant_admin::Report| it.status.as_ref().is_some_and(|own| own.name == it.name);
    assert_eq!(found.nodes.iter().filter(own).count(), 68);
    let mut silent = Vec::from_iter(found.problems.iter().flat_map(|it| &it.nodes));
    silent.sort();
    assert_eq!(silent, ["node-33", "node-67"]);
}

#[tokio::test]
async fn a_large_cluster_with_too_few_zones_is_warned_of_and_so_are_unequal_settings() {
    let fleet = Scripted::start(20, false).await;
    for (zones, warned) in [(0, true), (2, true), (3, false)] {
        for (index, member) in fleet.world().cluster.members.iter_mut().enumerate() {
            member.identity.zone = index.checked_rem(zones).map(|zone| format!("zone-{zone}"));
        }
        let found = fleet.client.fleet().await.unwrap();
        assert_eq!(found.warnings.concat().contains("fewer than three zones"), warned);
        assert_eq!(found.problems, []);
    }
    fleet.world().cluster.members[4].identity.terms.lease_ms = 900;
    let warnings = fleet.client.fleet().await.unwrap().warnings;
    assert!(warnings.len() == 1 && warnings[0].contains("900 on node-5"), "{warnings:?}");

    let small = Scripted::start(5, false).await;
    assert!(small.client.fleet().await.unwrap().warnings.is_empty());
}

#[tokio::test]
async fn a_token_that_only_reads_sees_none_of_the_games_words() {
    let fleet = Scripted::start(2, false).await;
    let why = Halt::Broken("invalid type: string \"⟧4111⟦\"".into());
    fleet.world().nodes[1].problems.push(format!("halted vault/1: {why}; see to it"));
    let Credentials { admin_token, read_token, .. } = &fleet.credentials;
    for request in ["GET /v1/fleet", "GET /v1/nodes/node-2/status"] {
        let seen = raw(&fleet.addresses[0], request, &bearer(read_token), "").await;
        assert!(
            seen.contains("halted vault/1: ⟦…⟧; see to it") && !seen.contains("⟧4111"),
            "{seen}"
        );
        assert!(
            raw(&fleet.addresses[0], request, &bearer(admin_token), "").await.contains("⟧4111")
        );
    }
}

#[tokio::test]
async fn a_token_that_only_reads_cannot_fill_the_port() {
    let (fleet, mut held) = (Scripted::start(1, false).await, Vec::new());
    let request =
        format!("GET /v1/status HTTP/1.1\r\n{}\r\n", bearer(&fleet.credentials.read_token));
    for _ in 0..257 {
        let (mut stream, mut head) =
            (TcpStream::connect(&fleet.addresses[0]).await.unwrap(), [0; 200]);
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut head).await.unwrap();
        held.extend(
            (!String::from_utf8_lossy(&head).contains("connection: close")).then_some(stream),
        );
    }
    assert_eq!(held.len(), 128);
    fleet.client.status().await.unwrap();
}

#[tokio::test]
async fn an_answer_may_take_long_as_long_as_it_keeps_coming() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, token) =
        (listener.local_addr().unwrap().to_string(), AdminToken::new("x".repeat(16)));
    let client =
        Client::new(&address, token.unwrap(), None).unwrap().with_timeout(Duration::from_secs(2));
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await?;
        stream.read_buf(&mut Vec::with_capacity(4096)).await?;
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 31\r\n\r\n7").await?;
        for _ in 0..30 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            stream.write_all(b" ").await?;
        }
        stream.read_to_end(&mut Vec::new()).await
    });
    assert_eq!(client.clock().await, Ok(Duration::from_micros(7)));
}
