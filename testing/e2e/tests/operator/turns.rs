//! A studio sees what its handlers do: in the metrics, the log, `decant top` and `decant actor tail`.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};
use decant::{Actor, Code};
use decant_e2e::booths::{Booth, Charged, Count, Dawdle, Order, Stock, Trip};
use decant_harness::{
    PATIENCE, check,
    cluster::{Cluster, NetworkKind, Plan},
    eventually,
    raw::RawClient,
    stage::Stage,
};
use serde_json::{Value, json};

use crate::{
    browser::Browser,
    command::{Exits, decant, has},
};

const HOSTILE: &str = "\"} 1\n{\"level\":\"ERROR\"} \u{1b}[2J";

pub(crate) fn plan() -> Plan {
    Plan { arguments: vec!["booths".into()], ..crate::plan(4) }.with(&["protocol.rebalance=false"])
}

pub(crate) fn metrics(cluster: &Cluster) -> Result<String> {
    let token = &cluster.credentials().admin_token;
    cluster.running().iter().map(|node| cluster.admin_get(node, "/metrics", token)).collect()
}

pub(crate) fn sum(metrics: &str, series: &str) -> f64 {
    let lines = metrics.lines().filter(|line| line.starts_with(&format!("decant_{series}")));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

fn logged(cluster: &Cluster, message: &str) -> Result<Vec<Value>> {
    let log = String::from_iter(cluster.running().iter().map(|node| cluster.log(node)));
    let lines = log.lines().map(|line| serde_json::from_str(line).context(line.to_owned()));
    let lines: Vec<Value> = lines.collect::<Result<_>>()?;
    Ok(lines.into_iter().filter(|line| line["message"] == message).collect())
}

fn only_line(cluster: &Cluster, message: &str, handler: &str) -> Result<Value> {
    eventually(|| {
        let mut lines = logged(cluster, message)?;
        lines.retain(|line| line["handler"] == handler);
        check!(lines.len() == 1, "{message}: {lines:?}").map(|()| lines.remove(0))
    })
}

#[test]
fn metrics_and_the_log_name_each_handler_and_no_player_adds_a_label() -> Result<()> {
    let (stage, booth) = (Stage::start(plan().with(&["log.format=json"]))?, Booth::at("a\"b"));
    let (ann, bob) = (stage.player("ann", &booth)?, stage.player("bob", &Booth::at("depot"))?);
    ann.ask(Order { from: "depot".into(), text: HOSTILE.into() })?;
    bob.push::<Charged>()?;
    ann.ask(Dawdle(150))?;
    for _ in 0..3 {
        assert_eq!(ann.refusal(Trip {})?.code, Code::Panicked);
    }
    let mut eve = RawClient::joined(&stage, "n1", "booth/eve");
    for name in ["minted-1", "minted-2", HOSTILE] {
        eve.post(None, name, ());
        assert_eq!(eve.answer().map_err(|why| why.code), Err(Code::Unknown));
    }

    eventually(|| {
        let metrics = metrics(&stage)?;
        check!(!metrics.contains("minted") && !metrics.contains("ERROR"), "{metrics}")?;
        for (series, count) in [
            (r#"turn_seconds_count{kind="booth",message="deliver"}"#, 1.0),
            (r#"turn_seconds_bucket{le="0.125",kind="booth",message="dawdle"}"#, 0.0),
            (r#"turn_seconds_count{kind="booth",message="dawdle"}"#, 1.0),
            (r#"turn_failures_total{kind="booth",message="trip",code="panicked"}"#, 3.0),
            (r#"turn_failures_total{kind="booth",message="(unknown)",code="unknown"}"#, 3.0),
            (r#"mailbox_wait_seconds_count{kind="booth",message="charged"}"#, 1.0),
            (r#"timer_lateness_seconds_count{kind="booth",message="ring"}"#, 1.0),
            (r#"effect_seconds_count{effect="charge"}"#, 1.0),
            ("effects_running", 0.0),
            ("answer_seconds_count", 8.0),
        ] {
            check!(sum(&metrics, series) == count, "{series} isn't {count} in {metrics}")?;
        }
        check!(sum(&metrics, "answer_seconds_sum") >= 0.15, "no player waited for the slow turn")
    })?;

    assert_eq!(only_line(&stage, &format!("ordered {HOSTILE}"), "order")?["actor"], "booth/a\"b");
    assert_eq!(only_line(&stage, "charging", "charge")?["actor"], "booth/depot");
    let slow = only_line(&stage, "a turn was slow", "dawdle")?;
    assert!(slow["from"] == "player ann" && slow["ms"].as_u64() >= Some(150), "{slow}");
    assert!(only_line(&stage, "a timer was late", "ring")?["ms"].as_u64() >= Some(150));
    eventually(|| {
        let first = logged(&stage, "the first panic at this place")?;
        check!(first.len() == 1 && logged(&stage, "a handler panicked")?.len() == 3, "{first:?}")?;
        let frames = first[0]["backtrace"].as_str().unwrap_or_default();
        check!(frames.starts_with("decant_e2e::booths::stumble"), "{frames}")
    })
}

#[test]
fn top_ranks_actors_and_handlers_through_a_drain_and_a_kill() -> Result<()> {
    let stage = Stage::start(plan())?;
    let (slow, large) = (Booth::at("slow"), Booth::at("large"));
    let (ann, bob) = (stage.player("ann", &slow)?, stage.player("bob", &large)?);
    bob.ask(Stock(100_000))?;
    let is_ranked = || {
        eventually(|| {
            ann.ask(Dawdle(300))?;
            bob.ask(Count(0))?;
            let entry = stage.admin_address(&stage.running()[0]).to_string();
            let top = |by| decant(&stage, &format!("top --json --by {by} --admin {entry}")).json(0);
            let (cpu, wait, size) = (top("cpu")?, top("wait")?, top("size")?);
            let (handler, actor) = (&cpu["handlers"][0], &wait["actors"][0]);
            check!(handler["message"] == "dawdle", "{cpu}")?;
            check!(handler["longest_us"].as_u64() >= Some(300_000), "{cpu}")?;
            check!(actor["actor"] == "booth/slow", "{wait}")?;
            check!(actor["node"] == stage.location(&slow)?.node, "{wait}")?;
            check!(size["actors"][0]["actor"] == "booth/large", "{size}")
        })
    };
    is_ranked()?;
    has(&decant(&stage, "top").exits_with(0)?, "dawdle")?;
    has(&decant(&stage, "top --by luck").exits_with(2)?, "cpu, wait, size")?;
    stage.drain(&stage.location(&slow)?.node)?;
    is_ranked()?;
    stage.crash_owner(&slow)?;
    is_ranked()
}

#[test]
fn metrics_the_log_and_the_dashboard_follow_an_actor_through_a_drain_and_a_kill() -> Result<()> {
    let plan = Plan { nodes: 5, network: NetworkKind::Loopback, ..plan() };
    let (stage, booth) = (Stage::start(plan.with(&["log.format=json"]))?, Booth::at("slow"));
    let (ann, token) = (stage.player("ann", &booth)?, &stage.credentials().admin_token);
    // The page is served by the node that is drained, and so not by the one that is killed.
    let first = stage.location(&booth)?.node;
    let url = format!("https://{}/#token={token}", stage.admin_address(&first));
    let mut page = stage.tasks().block_on(async {
        let mut page = Browser::open("about:blank").await;
        page.call("Security.setIgnoreCertificateErrors", json!({ "ignore": true })).await;
        page.call("Page.navigate", json!({ "url": url })).await;
        page
    });
    let mut shows_at_its_node = || {
        let node = stage.location(&booth)?.node;
        ann.ask(Dawdle(150))?;
        eventually(|| {
            let metrics = stage.admin_get(&node, "/metrics", token)?;
            let turns = sum(&metrics, r#"turn_seconds_count{kind="booth",message="dawdle"}"#);
            check!(turns == 1.0, "{node} has counted {turns} turns")?;
            let names_it =
                |line: &str| line.contains("a turn was slow") && line.contains("booth/slow");
            check!(stage.log(&node).lines().any(names_it), "{node} has logged no slow turn")
        })?;
        eventually(|| {
            ann.ask(Dawdle(50))?;
            let top =
                stage.tasks().block_on(page.evaluate("document.querySelector('#top').innerText"));
            has(&top.to_string(), &format!("booth/slow on {node}"))?;
            has(&top.to_string(), "booth dawdle")
        })
    };
    shows_at_its_node()?;
    stage.drain(&first)?;
    shows_at_its_node()?;
    stage.crash_owner(&booth)?;
    shows_at_its_node()?;
    stage.tasks().block_on(async {
        page.photograph("dashboard-real", "light").await;
        page.close().await;
    });
    Ok(())
}

#[test]
fn a_tail_shows_each_turn_once_through_moves_and_a_drain_and_goes_on_after_a_kill() -> Result<()> {
    let (stage, booth) = (Stage::start(plan())?, Booth::at("7"));
    has(&decant(&stage, "actor tail both/7").exits_with(2)?, "no actors of kind \"both\"")?;
    has(&decant(&stage, "actor tail booth").exits_with(2)?, "KIND/KEY")?;
    let ann = stage.player("ann", &booth)?;
    let mut tail = decant(&stage, "actor tail booth/7 --json").spawn()?;
    let mut notes = BufReader::new(tail.stderr.take().context("no pipe")?).lines();
    has(&notes.next().context("it says nothing")??, "Following booth/7")?;
    let (lines, (sender, turns)) = (tail.stdout.take().context("no pipe")?, mpsc::channel());
    thread::spawn(move || {
        let turns = BufReader::new(lines).lines().map_while(Result::ok);
        let turns = turns.map(|line| serde_json::from_str::<Value>(&line).expect("it is JSON"));
        turns.filter(|turn| turn["message"] == "count").try_for_each(|turn| sender.send(turn))
    });

    let (mut sent, mut nodes) = (0, BTreeSet::new());
    thread::scope(|scope| {
        let moving = scope.spawn(|| {
            (0..3).try_for_each(|_| stage.displace(&booth))?;
            stage.drain(&stage.location(&booth)?.node)
        });
        while !moving.is_finished() {
            sent = ann.ask(Count(sent))?;
        }
        moving.join().expect("it doesn't panic")
    })?;
    sent = ann.ask(Count(sent))?;
    for number in 0..sent {
        let turn = turns.recv_timeout(PATIENCE)?;
        assert!(turn["body"] == number && turn["from"] == "player ann", "{number}: {turn}");
        nodes.insert(turn["node"].to_string());
    }
    assert!(nodes.len() > 1, "{nodes:?}");

    stage.crash_owner(&booth)?;
    ann.ask(Count(sent))?;
    assert_eq!(turns.recv_timeout(PATIENCE)?["body"], sent);
    tail.kill()?;
    Ok(tail.wait().map(drop)?)
}

#[test]
fn an_abandoned_turn_is_counted_as_a_failure() -> Result<()> {
    let stage = Stage::start(crate::plan(3).with(&["limits.stuck_turn_ms=500"]))?;
    let mut player = decant_harness::raw::RawClient::joined(&stage, "n1", "counter/1");
    assert_eq!(player.ask("hang").unwrap_err().code, Code::Halted);
    let (metrics, labels) = (metrics(&stage)?, r#"{kind="counter",message="hang""#);
    assert_eq!(sum(&metrics, &format!("turn_failures_total{labels}")), 1.0, "{metrics}");
    check!(sum(&metrics, &format!("turn_seconds_sum{labels}")) >= 0.5, "its time is missing")
}

#[test]
fn a_tail_shows_a_call_with_its_caller_and_its_body() -> Result<()> {
    let stage = Stage::start(plan())?;
    let mut tail = decant(&stage, "actor tail booth/7 --json --count 1").spawn()?;
    let mut notes = BufReader::new(tail.stderr.take().context("no pipe")?).lines();
    has(&notes.next().context("it says nothing")??, "Following booth/7")?;
    let shop = &stage.token("shop", &["*"], true);
    assert_eq!(crate::calls::post(&stage, shop, "booth/7/count", "", "5")?.0, 200);
    let turn: Value = serde_json::from_slice(&tail.wait_with_output()?.stdout)?;
    check!(turn["from"] == "backend shop" && turn["body"] == 5, "{turn}")
}
