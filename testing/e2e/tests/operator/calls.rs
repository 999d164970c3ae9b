//! Calls by HTTP, and `decant actor call`.

use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{net::TcpStream, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::{calls::deduplicator_of, tuning::calls::RUNNING_KEYS_OF_A_PLAYER};
use decant_harness::{cluster::Cluster, cluster::Plan, eventually, raw::trusting, stage::Stage};
use league::{Player, Register, Show};
use serde_json::{Value, json};

use crate::command::{Exits, decant, has};

pub(crate) fn league(nodes: usize) -> Plan {
    Plan { arguments: vec!["league".into()], ..crate::plan(nodes) }
}

fn connect(cluster: &Cluster) -> Result<impl Read + Write + use<>> {
    let url = fastrand::choice(cluster.doors()).context("no door")?;
    let address = url.split('/').nth(2).context("no host")?;
    let socket = TcpStream::connect_timeout(&address.parse()?, Duration::from_secs(1))?;
    socket.set_read_timeout(Some(Duration::from_secs(5)))?;
    socket.set_nodelay(true)?;
    let name = socket.peer_addr()?.ip().into();
    let tls =
        rustls::ClientConnection::new(Arc::new(trusting(cluster).with_no_client_auth()), name)?;
    Ok(rustls::StreamOwned::new(tls, socket))
}

fn exchange(cluster: &Cluster, request: &[u8]) -> Result<(u16, Value)> {
    finish(connect(cluster)?, request)
}

/// Sends these bytes to a door, and reads until the node closes. Returns the last status, and the body.
fn finish(mut stream: impl Read + Write, request: &[u8]) -> Result<(u16, Value)> {
    let mut text = String::new();
    stream.write_all(request)?;
    stream.read_to_string(&mut text)?;
    let text = text.trim_start_matches("HTTP/1.1 100 Continue\r\n\r\n");
    let (head, body) = text.split_once("\r\n\r\n").context("no response")?;
    Ok((head[9..12].parse()?, serde_json::from_str(body).unwrap_or_default()))
}

pub(crate) fn post(
    cluster: &Cluster,
    token: &str,
    path: &str,
    more: &str,
    body: &str,
) -> Result<(u16, Value)> {
    post_to(cluster, token, &format!("call/{path}"), more, body)
}

pub(crate) fn post_to(
    cluster: &Cluster,
    token: &str,
    path: &str,
    more: &str,
    body: &str,
) -> Result<(u16, Value)> {
    let length = body.len();
    let head = format!("Authorization: Bearer {token}\r\n{more}Content-Length: {length}");
    exchange(cluster, format!("POST /v1/{path} HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes())
}

#[test]
fn a_call_is_answered_under_its_tokens_rights_and_bad_ones_say_why() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    let (ann, shop) =
        (&cluster.token("ann", &["player/a n"], false), &cluster.token("shop", &["*"], true));
    let call = |token, path, more, body| post(cluster, token, path, more, body);
    let fails = |(status, body): (u16, Value), expected: u16, words: &str| {
        ensure!(status == expected, "{status}, not {expected}: {body}");
        has(body["reason"].as_str().unwrap_or_default(), words)
    };
    let (credit, key, gems) = ("player/a%20n/credit", "Idempotency-Key: 1\r\n", r#"{"gems": 5}"#);

    let early = "Idempotency-Key: 0\r\n";
    fails(call(shop, credit, early, gems)?, 404, "no such actor")?;
    let long = format!("\u{feff}{{\"name\": \"{}\"}}\r\n", "é".repeat(200_000));
    let registered = call(ann, "player/a%20n/register", "Expect: 100-continue\r\n", &long)?;
    assert_eq!(registered, (200, Value::Null));
    // A final failure is kept, as an answer is. So is one for which no actor was asked.
    fails(call(shop, credit, early, gems)?, 404, "no such actor")?;
    let mistaken = "Idempotency-Key: 2\r\n";
    fails(call(shop, "player/a%20n/steal", mistaken, gems)?, 404, "no message named")?;
    fails(call(shop, credit, mistaken, gems)?, 422, "another actor, message or body")?;
    assert_eq!(call(shop, credit, key, gems)?, (200, json!(5)));
    assert_eq!(call(shop, credit, key, r#"{"gems":5}"#)?, (200, json!(5)));
    assert_eq!(call(shop, credit, "", gems)?, (200, json!(10)));
    fails(call(shop, credit, key, r#"{"gems": 6}"#)?, 422, "another actor, message or body")?;
    fails(call(shop, "player/bob/credit", key, gems)?, 422, "another actor, message or body")?;
    // Another subject's key is another key.
    assert_eq!(call(ann, "player/a%20n/show", key, "")?.1["gems"], 10);

    fails(call(ann, credit, "", gems)?, 403, "doesn't take \"credit\" from this client")?;
    fails(call(ann, "player/bob/show", "", "")?, 403, "doesn't cover player/bob")?;
    fails(call(shop, "decant.jobs/all/list", "", "")?, 403, "doesn't cover decant.jobs/all")?;
    fails(call("forged", credit, "", gems)?, 401, "token")?;
    fails(call(shop, "player/a%20n/steal", "", "")?, 404, "no message named")?;
    fails(call(shop, "dragon/1/show", "", "")?, 404, "no actors of kind")?;
    fails(call(shop, "player", "", "")?, 404, "KIND/KEY/MESSAGE")?;
    fails(call(shop, "player/a%20n/credit?gems=5", "", "")?, 400, "query")?;
    fails(call(shop, credit, "", r#"{"gems": -1}"#)?, 400, "credit")?;
    fails(call(shop, credit, "", "{gems: 5}")?, 400, "key must be a string")?;
    fails(call(shop, credit, "Idempotency-Key: \r\n", gems)?, 400, "1 to 255 bytes")?;
    fails(call(shop, credit, "Transfer-Encoding: chunked\r\n", "")?, 411, "Content-Length")?;
    let head = format!("POST /v1/call/{credit} HTTP/1.1\r\nContent-Length: 2000000\r\n");
    fails(exchange(cluster, format!("{head}\r\n").as_bytes())?, 401, "Authorization")?;
    let large = format!("{head}Authorization: Bearer {shop}\r\n\r\n");
    fails(exchange(cluster, large.as_bytes())?, 413, "at most")?;
    assert_eq!(exchange(cluster, b"OPTIONS /v1/call/a/b/c HTTP/1.1\r\n\r\n")?.0, 204);

    let mut command = decant(cluster, "actor call --key 1");
    has(&command.args(["player/a n", "credit", gems]).exits_with(0)?, "15")?;
    has(&command.exits_with(0)?, "15")?;
    has(&decant(cluster, "actor call player/bob show").exits_with(2)?, "no such actor")
}

#[test]
fn a_call_with_a_key_runs_once_through_a_drain_and_kills() -> Result<()> {
    let (stage, player) = (&Stage::start(league(5))?, Player::at("ann"));
    let (line, shop) = (stage.backend(&player)?, stage.token("shop", &["player/*"], true));
    line.ask(Register { name: "Ann".into() })?;
    let is_over = AtomicBool::new(false);
    // Each payment is sent until it has two answers, as a provider that repeats its webhooks would.
    let pay = |payer: usize| {
        let mut balances = Vec::new();
        while !is_over.load(Relaxed) {
            let key = format!("Idempotency-Key: {payer}-{}\r\n", balances.len());
            let tries =
                (0..200).map(|_| post(stage, &shop, "player/ann/credit", &key, r#"{"gems": 1}"#));
            let answers = tries.inspect(|_| thread::sleep(Duration::from_millis(20))).flatten();
            let answers = Vec::from_iter(answers.filter(|it| it.0 != 503).take(2));
            ensure!(answers.len() == 2 && answers[0] == answers[1], "{key} got {answers:?}");
            balances.push(answers[0].1.as_u64().with_context(|| format!("{answers:?}"))?);
        }
        Ok(balances)
    };
    let mut balances = thread::scope(|scope| {
        let payers = Vec::from_iter((0..4).map(|payer| scope.spawn(move || pay(payer))));
        let faults = (|| {
            let owner = stage.location(&player)?.node;
            stage.drain(&owner)?;
            stage.crash_owner(&player)?;
            stage.wait_settled()?;
            stage.kill(&stage.others(&[&owner, &stage.location(&player)?.node])[0])?;
            stage.wait_settled()
        })();
        is_over.store(true, Relaxed);
        let balances = payers.into_iter().map(|it| it.join().expect("a payer doesn't panic"));
        faults.and(balances.collect::<Result<Vec<_>>>())
    })?
    .concat();
    balances.sort_unstable();
    let gems = line.ask(Show {})?.gems;
    ensure!(gems > 20 && balances.iter().copied().eq(1..=gems), "{gems} gems, after {balances:?}");
    Ok(())
}

/// Part of a try is held up while its repeat gets 404, and its actor is then created. Returns that try's status.
fn status_of_a_late_try(has_its_head_arrived: bool) -> Result<u16> {
    let cluster = &Stage::start(league(3))?;
    let (shop, key) = (&cluster.token("shop", &["*"], true), "Idempotency-Key: 1\r\n");
    let (credit, gems) = ("player/ann/credit", r#"{"gems": 5}"#);
    let head = format!("Authorization: Bearer {shop}\r\n{key}Content-Length: {}", gems.len());
    let request = format!("POST /v1/call/{credit} HTTP/1.1\r\n{head}\r\n\r\n{gems}");
    let held = gems.len() + usize::from(!has_its_head_arrived);
    let (early, late) = request.as_bytes().split_at(request.len() - held);
    let mut stream = connect(cluster)?;
    stream.write_all(early)?;
    if has_its_head_arrived {
        let deduplicator = deduplicator_of("shop", true, b"1");
        eventually(|| decant(cluster, &format!("actor show {deduplicator}")).exits_with(0))?;
    }
    assert_eq!(post(cluster, shop, credit, key, gems)?.0, 404);
    assert_eq!(post(cluster, shop, "player/ann/register", "", r#"{"name": "Ann"}"#)?.0, 200);
    let (status, _) = finish(stream, late)?;
    let balance = post(cluster, shop, "player/ann/show", "", "")?.1;
    assert_eq!(balance["gems"], if status == 200 { 5 } else { 0 });
    assert_eq!(post(cluster, shop, credit, key, gems)?.0, 404);
    Ok(status)
}

#[test]
fn a_try_does_not_run_once_a_later_one_was_told_that_its_call_has_failed() -> Result<()> {
    assert_eq!(status_of_a_late_try(true)?, 404);
    Ok(())
}

#[test]
fn a_try_that_a_proxy_has_held_does_not_run_after_a_failure() -> Result<()> {
    assert_eq!(status_of_a_late_try(false)?, 404);
    Ok(())
}

/// This is the recipe of `docs/patterns.md`.
#[test]
fn a_payment_that_has_failed_for_good_is_credited_once_under_its_next_key() -> Result<()> {
    let stage = &Stage::start(league(4))?;
    let shop = &stage.token("shop", &["player/*"], true);
    let credit = |key: &str| {
        let key = format!("Idempotency-Key: {key}\r\n");
        eventually(|| {
            let response = post(stage, shop, "player/ann/credit", &key, r#"{"gems": 100}"#)?;
            ensure!(![429, 503].contains(&response.0), "it must be repeated: {response:?}");
            Ok(response)
        })
    };
    assert_eq!([credit("pay-7")?.0, credit("pay-7/2")?.0], [404, 404]);
    assert_eq!(post(stage, shop, "player/ann/register", "", r#"{"name": "Ann"}"#)?.0, 200);
    let repair = || {
        let responses = ["pay-7", "pay-7/2", "pay-7/3", "pay-7/4"].into_iter().map(credit);
        responses.map(Result::unwrap).find(|it| ![404, 500].contains(&it.0))
    };
    // Two operators repair it at once, while the provider still repeats the first key.
    let repaired = thread::scope(|scope| {
        let operators = [scope.spawn(repair), scope.spawn(repair)];
        assert_eq!(credit("pay-7").unwrap().0, 404);
        operators.map(|it| it.join().unwrap())
    });
    assert_eq!(repaired, [Some((200, json!(100))), Some((200, json!(100)))]);
    let keeper = stage.locate(&[deduplicator_of("shop", true, b"pay-7")])?;
    stage.kill(&keeper[0].node)?;
    stage.wait_settled()?;
    assert_eq!(repair(), Some((200, json!(100))));
    assert_eq!(stage.backend(&Player::at("ann"))?.ask(Show {})?.gems, 100);
    Ok(())
}

#[test]
fn a_call_that_found_its_key_taken_never_runs_though_the_key_becomes_free() -> Result<()> {
    let plan = crate::plan(3)
        .with(&["limits.stuck_turn_ms=2000", "protocol.parked_letter_timeout_ms=1000"]);
    let cluster = &Stage::start(plan)?;
    let (shop, key) = (&cluster.token("shop", &["*"], true), "Idempotency-Key: 1\r\n");
    let add = |counter| post(cluster, shop, &format!("counter/{counter}/add"), key, "null");
    thread::scope(|scope| {
        let hang = || post(cluster, shop, "counter/1/hang", key, "null");
        scope.spawn(hang);
        let show = format!("actor show {}", deduplicator_of("shop", true, b"1"));
        eventually(|| has(&decant(cluster, &show).exits_with(0)?, "Running"))?;
        assert_eq!(add(2)?.0, 422);
        assert_eq!(eventually(hang)?.0, 503);
        anyhow::Ok(())
    })?;
    assert_eq!([add(2)?.0, add(3)?.0], [422, 200]);
    Ok(())
}

#[test]
fn a_call_that_was_parked_and_came_back_keeps_its_key() -> Result<()> {
    let plan = crate::plan(3)
        .with(&["limits.stuck_turn_ms=500", "protocol.parked_letter_timeout_ms=1000"]);
    let cluster = &Stage::start(plan)?;
    let (shop, key) = (&cluster.token("shop", &["*"], true), "Idempotency-Key: 1\r\n");
    let (status, why) = eventually(|| post(cluster, shop, "counter/1/hang", key, "null"))?;
    has(&why.to_string(), "never ran")?;
    assert_eq!(status, 503);
    assert_eq!(post(cluster, shop, "counter/1/add", key, "null")?.0, 200);
    Ok(())
}

#[test]
fn a_player_has_few_calls_with_keys_under_way_and_those_that_are_cut_off_may_have_run() -> Result<()>
{
    let cluster = &Stage::start(crate::plan(3))?;
    let eve = &cluster.token("eve", &["*"], false);
    let (ended, statuses) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        for number in 0..=RUNNING_KEYS_OF_A_PLAYER {
            let (ended, key) = (ended.clone(), format!("Idempotency-Key: {number}\r\n"));
            scope.spawn(move || {
                ended.send(post(cluster, eve, "pitch/1/wait", &key, "\"ForRelease\""))
            });
        }
        has(&statuses.recv()??.1.to_string(), "calls with keys under way")?;
        decant(cluster, "ban eve").exits_with(0)?;
        for _ in 0..RUNNING_KEYS_OF_A_PLAYER {
            assert_eq!(statuses.recv()??.0, 503);
        }
        assert_eq!(post(cluster, eve, "pitch/1/wait", "", "\"ForRelease\"")?.0, 403);
        Ok(())
    })
}

#[test]
fn a_call_with_a_key_runs_once_though_only_one_token_of_its_subject_has_backend() -> Result<()> {
    let cluster = &Stage::start(crate::plan(3))?;
    let tokens = [false, true].map(|backend| cluster.token("shop", &["*"], backend));
    let add = |token: usize, counter: usize, key: usize| {
        let (path, key) = (format!("counter/{counter}/add"), format!("Idempotency-Key: {key}\r\n"));
        post(cluster, &tokens[token % 2], &path, &key, "null").unwrap()
    };
    for key in 1..=40 {
        let [players, backends] = match key <= 10 {
            true => {
                let first = add(key, 1, key);
                let mut answers = [first, add(key + 1, 1, key)];
                answers.rotate_left(key % 2);
                answers
            }
            false => thread::scope(|scope| {
                let calls = [0, 1].map(|token| scope.spawn(move || add(token, 1, key)));
                calls.map(|it| it.join().unwrap())
            }),
        };
        assert_eq!(backends, (200, json!(key)));
        // A player never reads what was said to a backend.
        let was_first = if key <= 10 { key % 2 == 0 } else { players.0 == 200 };
        match was_first {
            true => assert_eq!(players, backends),
            false => ensure!(players.0 == 504 && players.1.to_string().contains("has run before")),
        }
    }
    // A player's other call doesn't use up a backend's key.
    assert_eq!([add(0, 2, 41), add(1, 1, 41)], [(200, json!(1)), (200, json!(41))]);
    Ok(())
}

#[test]
fn a_backends_call_is_answered_though_a_token_without_backend_has_made_it_first() -> Result<()> {
    let cluster = &Stage::start(crate::plan(3))?;
    for backend in [false, true] {
        let token = cluster.token("shop", &["*"], backend);
        let answer = post(cluster, &token, "counter/1/add", "Idempotency-Key: 1\r\n", "null")?;
        assert_eq!(answer, (200, json!(1)));
    }
    Ok(())
}

#[test]
fn a_players_calls_count_against_its_limit_on_new_actors() -> Result<()> {
    let cluster = &Stage::start(crate::plan(3).with(&["limits.player.new_actors_per_hour=2"]))?;
    let eve = &cluster.token("eve", &["*"], false);
    let call = |number| Ok(post(cluster, eve, &format!("counter/{number}/add"), "", "null")?.0);
    let first = (0..12).map(call).collect::<Result<Vec<_>>>()?;
    let made = first.iter().filter(|status| **status == 200).count();
    ensure!((1..=6).contains(&made), "the calls got {first:?}");
    assert_eq!((0..12).map(call).collect::<Result<Vec<_>>>()?, first);
    Ok(())
}

#[test]
fn a_join_after_a_refused_call_is_refused_too() -> Result<()> {
    let cluster = &Stage::start(crate::plan(3).with(&["limits.player.new_actors_per_hour=2"]))?;
    let eve = &cluster.token("eve", &["*"], false);
    let is_refused = |actor: &String| {
        post(cluster, eve, &format!("{actor}/add"), "", "null").is_ok_and(|it| it.0 == 429)
    };
    let actor = (0..12).map(|it| format!("counter/{it}")).find(is_refused).context("none was")?;
    let mut client = decant_harness::raw::RawClient::stranger(cluster, "n1");
    client.hello(eve, None)?;
    assert_eq!(client.join(&actor).map_err(|why| why.code), Err(decant::Code::Limited));
    Ok(())
}

#[test]
fn calls_that_cannot_create_their_actor_do_not_count_as_new_actors() -> Result<()> {
    let cluster = &Stage::start(league(3).with(&["limits.player.new_actors_per_hour=2"]))?;
    let ann = &cluster.token("ann", &["player/ann"], false);
    for _ in 0..4 {
        assert_eq!(post(cluster, ann, "player/ann/show", "", "")?.0, 404);
    }
    assert_eq!(post(cluster, ann, "player/ann/register", "", r#"{"name": "Ann"}"#)?.0, 200);
    Ok(())
}
