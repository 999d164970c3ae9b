//! Finding actors by their tags: `decant actor list --where`, and by HTTP.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use decant_harness::{check, cluster::Cluster, eventually};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::{Value, json};

use crate::{
    HASTE,
    backups::{start_anew_with, url},
    calls::{post, post_to},
    command::{Exits, decant, has},
    data::import,
};

const LEDGERS: usize = 1200;

/// The actors that `decant actor list` prints with these options.
pub(crate) fn listed(cluster: &Cluster, options: &str) -> Result<BTreeSet<String>> {
    let text = decant(cluster, &format!("actor list --json {options}")).exits_with(0)?;
    let mut all = BTreeSet::new();
    for line in text.split('\0').next().unwrap_or_default().lines() {
        let row: Value = serde_json::from_str(line)?;
        ensure!(all.insert(row["actor"].as_str().context("no actor")?.into()), "twice: {line}");
    }
    Ok(all)
}

/// A query may give up on a slow machine, but one that succeeds must be right.
fn expect(cluster: &Cluster, accounts: usize, keys: impl Iterator<Item = usize>) -> Result<()> {
    let found =
        eventually(|| listed(cluster, &format!("--kind ledger --where accounts={accounts}")))?;
    let due = BTreeSet::from_iter(keys.map(|key| format!("ledger/{key}")));
    check!(found == due, "wrong for {accounts}: {:?}", found.symmetric_difference(&due))
}

#[test]
fn the_index_follows_an_import_a_reset_a_drain_a_crash_and_a_restore() -> Result<()> {
    let plan = decant_harness::cluster::Plan { arguments: vec!["ledger".into()], ..crate::plan(4) };
    let mut cluster = Cluster::start(plan.with(&HASTE))?;
    let lines = (0..LEDGERS).map(|key| {
        let accounts =
            (0..key % 2).map(|_| ("ann".into(), json!({ "entries": 1, "out_of_turn": 0 })));
        let state = json!({ "accounts": serde_json::Map::from_iter(accounts) });
        json!({ "actor": format!("ledger/{key}"), "version": 1, "state": state }).to_string() + "\n"
    });
    import(&cluster, "", String::from_iter(lines))?.exits_with(0)?;
    expect(&cluster, 1, (1..LEDGERS).step_by(2))?;

    let (shop, entry) = (&cluster.token("shop", &["*"], true), r#"{"writer": "bob", "number": 1}"#);
    eventually(|| {
        check!(
            post(&cluster, shop, "ledger/1/enter", "Idempotency-Key: 1\r\n", entry)?.0 == 200,
            "not yet"
        )
    })?;
    decant(&cluster, "actor reset ledger/3").exits_with(0)?;
    let expect_all = |cluster: &Cluster| {
        expect(cluster, 1, (5..LEDGERS).step_by(2))?;
        expect(cluster, 2, 1..2)
    };
    expect_all(&cluster)?;
    ensure!(listed(&cluster, "--kind ledger --where accounts=0 --limit 7")?.len() == 7);
    has(&decant(&cluster, "actor list --kind ledger --where map=dust").exits_with(2)?, "no tag")?;

    let find =
        |token: &str, path, body: Value| post_to(&cluster, token, path, "", &body.to_string());
    let query = json!({ "tags": { "accounts": ["2"] } });
    let hits = json!([{ "key": "1", "tags": { "accounts": ["2"] } }]);
    let found = find(shop, "find/ledger", query.clone())?;
    ensure!(found == (200, json!({ "actors": hits, "next": null, "complete": true })), "{found:?}");
    let first = find(shop, "find/ledger", json!({ "tags": {}, "limit": 1 }))?.1;
    let second =
        find(shop, "find/ledger", json!({ "tags": {}, "limit": 1, "from": first["next"] }))?.1;
    ensure!(second["actors"][0].is_object() && first["actors"] != second["actors"], "{second}");
    ensure!(find(shop, "find/ledger", json!({ "tags": {}, "form": "0" }))?.0 == 400);
    ensure!(find(shop, "find/ledger", json!({ "tags": {}, "limit": 501 }))?.0 == 400);
    let twice = r#"{"tags": {"accounts": ["1"], "accounts": ["2"]}}"#;
    ensure!(post_to(&cluster, shop, "find/ledger", "", twice)?.0 == 400);
    for (patterns, backend) in [("*", false), ("ledger/1", true), ("ledger/*!:", true)] {
        for path in ["find/ledger", "call/ledger/1/decant.find"] {
            let refusal = find(&cluster.token("eve", &[patterns], backend), path, query.clone())?;
            ensure!(refusal.0 == 403, "{patterns} at {path}: {refusal:?}");
        }
    }

    cluster.drain("n2")?;
    expect_all(&cluster)?;
    decant(&cluster, "uncordon n2").exits_with(0)?;
    cluster.wait_settled()?;
    cluster.kill("n3")?;
    expect_all(&cluster)?;
    cluster.restart("n3")?;
    cluster.wait_settled()?;
    let (backup, store) = (url(&cluster, "backup"), url(&cluster, "new-store"));
    decant(&cluster, &format!("backup {backup}")).exits_with(0)?;
    start_anew_with(&mut cluster, &store, &backup, "ledger")?;
    cluster.wait_settled()?;
    expect_all(&cluster)?;
    check!(
        eventually(|| listed(&cluster, "--kind ledger"))?.len() == LEDGERS - 1,
        "some are missing"
    )
}

/// It would leave every query for its kind incomplete.
#[test]
fn an_import_that_cannot_be_tagged_is_refused() -> Result<()> {
    let plan = decant_harness::cluster::Plan { arguments: vec!["arena".into()], ..crate::plan(3) };
    let cluster = Cluster::start(plan)?;
    let line = |count| {
        let team = Vec::from_iter((0..count).map(|it: u32| it.to_string()));
        let field = json!({ "pulled": [0, 0], "steps": 0, "missing": [] });
        let state = json!({ "teams": [team, []], "pulling": [], "field": field });
        json!({ "actor": format!("match/{count}"), "version": 1, "state": state }).to_string()
            + "\n"
    };
    has(&import(&cluster, "", line(128) + &line(129))?.exits_with(5)?, "can't be tagged")?;
    let found = eventually(|| listed(&cluster, "--kind match --where player=0"))?;
    check!(found.iter().eq(["match/128"]), "{found:?}")
}

/// The folder changes places with an empty one, once all that can sleep does.
#[test]
fn a_backends_queries_and_calls_without_a_key_need_no_store() -> Result<()> {
    let plan = decant_harness::cluster::Plan { arguments: vec!["ledger".into()], ..crate::plan(3) };
    let cluster = &Cluster::start(plan.with(&HASTE))?;
    let (shop, entry) = (&cluster.token("shop", &["*"], true), r#"{"writer": "bob", "number": 1}"#);
    let find = || {
        let (status, found) = post_to(cluster, shop, "find/ledger", "", r#"{"tags": {}}"#)?;
        check!(status == 200 && found["actors"][0]["key"] == "1", "{status}: {found}")
    };
    eventually(|| check!(post(cluster, shop, "ledger/1/enter", "", entry)?.0 == 200, "not yet"))?;
    (0..300).try_for_each(|_| eventually(find))?;
    eventually(|| {
        let actors = decant(cluster, "actor list").exits_with(0)?;
        check!(!actors.contains("awake"), "{actors}")
    })?;

    let bare = cluster.data_dir("mount-point");
    std::fs::create_dir(&bare)?;
    renameat_with(CWD, cluster.snapshots_dir(), CWD, &bare, RenameFlags::EXCHANGE)?;
    // A slow machine may be too late with a few.
    let hung = (0..20).filter(|_| find().is_err()).take(10).count();
    ensure!(hung < 10, "most queries have failed");
    eventually(|| check!(post(cluster, shop, "ledger/2/enter", "", entry)?.0 == 200, "no answer"))
}

/// Its one deduplicator sleeps in the store, as above.
#[test]
#[should_panic(expected = "the player's call is not answered")]
fn known_issue_a_players_call_without_a_key_needs_no_store() {
    let plan = decant_harness::cluster::Plan { arguments: vec!["ledger".into()], ..crate::plan(3) };
    let cluster = &Cluster::start(plan.with(&HASTE)).unwrap();
    let (ann, entry) = (&cluster.token("ann", &["*"], false), r#"{"writer": "ann", "number": 1}"#);
    let enter = |path| check!(post(cluster, ann, path, "", entry)?.0 == 200, "no answer");
    eventually(|| enter("ledger/1/enter")).unwrap();
    eventually(|| {
        let actors = decant(cluster, "actor list").exits_with(0)?;
        check!(!actors.contains("awake"), "{actors}")
    })
    .unwrap();

    let bare = cluster.data_dir("mount-point");
    std::fs::create_dir(&bare).unwrap();
    renameat_with(CWD, cluster.snapshots_dir(), CWD, &bare, RenameFlags::EXCHANGE).unwrap();
    enter("ledger/2/enter").expect("the player's call is not answered");
}
