//! Actors that live beside another, as clients, calls and the command see them.

use anyhow::Result;
use decant::Actor;
use decant_e2e::tables::{Bet, Seat, Table};
use decant_harness::{check, cluster::Plan, eventually, stage::Stage};
use serde_json::json;

use crate::calls::post;
use crate::command::{Exits, decant, has};

#[test]
fn a_group_stays_together_and_its_addresses_work_everywhere() -> Result<()> {
    let stage = &Stage::start(Plan { arguments: vec!["tables".into()], ..crate::plan(4) })?;
    let table = Table::at("eu/7");
    let seat = Seat::beside(&table, "ada");
    let ada = stage.player("ada", &seat)?;
    assert_eq!(ada.ask(Bet(1))?, 1);
    stage.player("eve", &Table::at(8))?.ask(Bet(1))?;

    let bob = &stage.token("bob", &["/seat/bob/*"], false);
    assert_eq!(post(stage, bob, "%2Fseat/bob/table/eu/7/bet", "", "2")?, (200, json!(3)));
    assert_eq!(post(stage, bob, "/seat/ada/table/eu/7/bet", "", "2")?.0, 403);
    has(&decant(stage, "actor call /seat/cy/table/eu/7 bet 4").exits_with(0)?, "7")?;

    let export = decant(stage, "export --kind /seat").exits_with(0)?;
    let line = export.lines().find(|it| it.contains("/seat/bob/")).unwrap_or_default();
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, line.replace("/bob/", "/di/"))?;
    decant(stage, "import").arg(file.path()).exits_with(0)?;

    stage.displace(&seat)?;
    assert_eq!(ada.ask(Bet(8))?, 15);
    stage.crash_owner(&table)?;
    assert_eq!(ada.ask(Bet(16))?, 31);

    let admin = |line| {
        let mut command = decant(stage, line);
        command.env("DECANT_ADMIN", stage.admin_address(&stage.running()[0]).to_string());
        command.exits_with(0)
    };
    eventually(|| {
        let node = format!(" on {} ", stage.location(&table)?.node);
        let list = admin("actor list --beside table/eu/7")?;
        let lines = Vec::from_iter(list.lines().filter(|it| it.contains("table/")));
        check!(lines.len() == 5 && lines.iter().all(|it| it.contains(&node)), "{list}")
    })?;
    has(&admin("where /seat/di/table/eu/7")?, " beside table/eu/7")
}

#[test]
fn lesser_tokens_get_a_right_answer_or_a_refusal() -> Result<()> {
    let stage = &Stage::start(Plan { arguments: vec!["tables".into()], ..crate::plan(3) })?;
    stage.player("ada", &Seat::beside(&Table::at(7), "ada"))?.ask(Bet(1))?;
    let path = stage.credentials_dir().join("maria.support.token");
    std::fs::write(&path, "x".repeat(32))?;
    let lesser =
        |line: &str| decant(stage, &format!("{line} --admin-token-file {}", path.display()));
    for node in stage.running() {
        let line = format!("bans --admin {}", stage.admin_address(&node));
        eventually(|| lesser(&line).exits_with(0))?;
    }

    has(&lesser("actor list --beside table/7").exits_with(0)?, "/seat/ada/table/7")?;
    has(&lesser("shapes").exits_with(0)?, "table")?;
    for line in
        ["export".into(), "doctor".into(), format!("backup {}", crate::backups::url(stage, "one"))]
    {
        let said = lesser(&line).exits_with(4)?;
        check!(!said.contains("later cut") && !said.contains("Attempt"), "{said}")?;
    }
    Ok(())
}
