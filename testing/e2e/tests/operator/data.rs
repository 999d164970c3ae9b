//! `decant export`, `import`, `actor restore` and `job`.

use std::{collections::BTreeMap, fs, process::Command, time::Instant};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::{aborts::Abort, jobs::JOBS, work::LOAD};
use decant_core::time::WallTime;
use decant_e2e::gifts::{Hero, Ring, Wish};
use decant_harness::{check, cluster::Cluster, eventually, stage::Stage};
use league::{Board, Credit, Player, Rank, Score, Top};
use serde_json::{Value, json};

use crate::{
    actors::await_sleep,
    backups::url,
    calls::league,
    command::{Exits, decant, has},
    erasure::files_with,
    heroes::{self, await_diary, peek, wish},
    status::etcdctl,
};

fn line_of(number: usize) -> String {
    let state = json!({ "name": format!("né {number}"), "gems": u64::MAX - number as u64, "energy": 0, "days": 0 });
    json!({ "actor": format!("player/{number}"), "version": 1, "state": state }).to_string() + "\n"
}

pub(crate) fn import(cluster: &Cluster, options: &str, bytes: impl AsRef<[u8]>) -> Result<Command> {
    let path = cluster.credentials_dir().with_file_name("import.jsonl");
    fs::write(&path, bytes)?;
    let mut command = decant(cluster, format!("import {options}").trim());
    command.arg(path);
    Ok(command)
}

/// What an export has printed, by actor. None may come twice.
pub(crate) fn parse(output: &str) -> Result<BTreeMap<String, Value>> {
    let mut all = BTreeMap::new();
    for line in output.split('\0').next().unwrap_or_default().lines() {
        let dump: Value = serde_json::from_str(line)?;
        let twin = all.insert(dump["actor"].as_str().context("no actor")?.to_owned(), dump);
        ensure!(twin.is_none(), "{line} came twice");
    }
    Ok(all)
}

fn players(cluster: &Cluster) -> Result<BTreeMap<String, Value>> {
    parse(&decant(cluster, "export --kind player").exits_with(0)?)
}

fn days(cluster: &Cluster) -> Result<Vec<u64>> {
    Ok(players(cluster)?.values().filter_map(|it| it["state"]["days"].as_u64()).collect())
}

/// Kills one node and drains another while the command runs, and brings them back.
fn amid_faults(cluster: &Cluster, command: &mut Command) -> Result<String> {
    let running = command.spawn()?;
    // The command can't end before its output is read.
    cluster.drain("n2")?;
    cluster.kill("n3")?;
    let output = running.exits_with(0)?;
    cluster.restart("n3")?;
    decant(cluster, "uncordon n2").exits_with(0)?;
    cluster.wait_settled().map(|()| output)
}

#[test]
fn an_import_a_job_and_an_export_each_reach_every_actor_once_through_a_drain_and_a_kill()
-> Result<()> {
    const PLAYERS: usize = 20_000;
    let cluster = &Stage::start(league(5).with(&crate::HASTE[..2]))?;
    let text = String::from_iter((0..PLAYERS).map(line_of));
    has(
        &amid_faults(cluster, &mut import(cluster, "--replace", &text)?)?,
        "Imported 20,000 actors",
    )?;
    let expected = parse(&text)?;
    let exported = amid_faults(cluster, &mut decant(cluster, "export"))?;
    ensure!(parse(&exported)? == expected, "the export differs from the import");

    let backup = url(cluster, "backup");
    decant(cluster, &format!("backup {backup}")).exits_with(0)?;
    let job = &mut decant(cluster, "job start reset player new_day");
    has(&amid_faults(cluster, job)?, "20,000 done")?;
    has(&job.exits_with(0)?, "run 1 began")?;
    ensure!(days(cluster)? == [1; PLAYERS], "not every player had one new day");
    let old =
        decant(cluster, &format!("export --from {backup} --admin 127.0.0.1:1")).exits_with(0)?;
    check!(parse(&old)? == expected, "the backup's export differs from the import")
}

/// Has `player/0` sleep, and takes its objects out of the store.
fn lose_a_sleeper(cluster: &Cluster) -> Result<()> {
    import(cluster, "", line_of(0))?.exits_with(0)?;
    await_sleep(cluster, &Player::at("0"))?;
    for object in files_with(&cluster.snapshots_dir(), "player/0") {
        // The collector may be faster.
        let _ = fs::remove_file(object);
    }
    Ok(())
}

#[test]
fn an_import_names_the_line_of_an_actor_whose_object_is_missing_and_takes_the_others() -> Result<()>
{
    let cluster = &Stage::start(league(3).with(&crate::HASTE))?;
    lose_a_sleeper(cluster)?;
    // Those are more than the first batch.
    let said = import(cluster, "", String::from_iter((0..4000).map(line_of)))?.exits_with(5)?;
    has(&said, "is missing from the store")?;
    has(&said, "Imported 3,999 actors")
}

#[test]
fn a_line_that_is_refused_does_not_give_up_an_actor_whose_object_is_missing() -> Result<()> {
    let cluster = &Stage::start(league(3).with(&crate::HASTE))?;
    lose_a_sleeper(cluster)?;
    let bad = line_of(0).replace("\"days\"", "\"dais\"");
    has(&import(cluster, "--replace", bad)?.exits_with(5)?, "has no field `dais`")?;
    has(&decant(cluster, "actor show player/0").exits_with(0)?, "is missing from the store")?;

    import(cluster, "--replace", line_of(0))?.exits_with(0)?;
    check!(players(cluster)? == parse(&line_of(0))?, "it has another state")
}

#[test]
fn an_export_names_a_sleeper_whose_object_is_missing_and_has_all_others() -> Result<()> {
    let cluster = &Stage::start(league(3).with(&crate::HASTE))?;
    lose_a_sleeper(cluster)?;
    let others = String::from_iter((1..=200).map(line_of));
    import(cluster, "", &others)?.exits_with(0)?;

    let said = decant(cluster, "export").exits_with(1)?;
    ensure!(parse(&said)? == parse(&others)?, "it has only {} actors", parse(&said)?.len());
    has(&said, "is missing from the store")
}

#[test]
fn a_job_passes_over_a_sleeper_whose_object_is_missing_and_reaches_all_others() -> Result<()> {
    let cluster = &Stage::start(league(3).with(&crate::HASTE))?;
    lose_a_sleeper(cluster)?;
    import(cluster, "", String::from_iter((1..=200).map(line_of)))?.exits_with(0)?;

    let job = decant(cluster, "job start reset player new_day").spawn()?;
    let said = || decant(cluster, "job list").exits_with(0);
    eventually(|| has(&said()?, "200 done, 1 of any kind unreadable"))?;
    job.exits_with(1).map(drop)
}

#[test]
fn an_import_names_each_bad_line_and_takes_the_others_however_the_file_was_saved() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    import(cluster, "", line_of(0) + &line_of(1))?.exits_with(0)?;
    decant(cluster, "actor delete --for-good player/1").exits_with(0)?;
    let spoil = |number, from, to| line_of(number).replace(from, to);
    let lines = [
        (spoil(0, "né", "another"), "player/0 exists; --replace"),
        (line_of(1), "player/1: it is deleted for good"),
        (
            spoil(2, "\"days\"", "\"dais\""),
            "player/2: it is no player: in \"dais\": this build's `Player` has no field `dais`",
        ),
        (spoil(3, "\"energy\":0", "\"energy\":-1"), "player/3: it is no player"),
        (
            spoil(4, "\"version\":1", "\"version\":2"),
            "player/4: the state of a player at version 2",
        ),
        (spoil(5, "player/", "dragon/"), "dragon/5: the game has no actors of kind"),
        (spoil(6, "\"state\"", "\"estate\""), "unknown field `estate`"),
        (line_of(0), "an earlier line has player/0 too"),
        ("player,gems\n".into(), "expected value"),
    ];
    let text = String::from_iter(lines.iter().map(|it| &*it.0)) + "\n" + &line_of(7);
    let said = import(cluster, "", text)?.exits_with(5)?;
    for (number, (_, words)) in lines.iter().enumerate() {
        has(&said, &format!("Line {}: {words}", number + 1))?;
    }
    ensure!(
        players(cluster)? == parse(&(line_of(0) + &line_of(7)))?,
        "a bad line changed something"
    );

    let windows = format!("\u{feff}{}{}", line_of(8), line_of(9).trim()).replace('\n', "\r\n");
    let wide = Vec::from_iter(windows.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [windows.into_bytes(), wide] {
        has(&import(cluster, "--replace", bytes)?.exits_with(0)?, "Imported 2 actors")?;
        ensure!(players(cluster)? == parse(&[0, 7, 8, 9].map(line_of).concat())?, "it was misread");
    }
    Ok(())
}

#[test]
fn one_actor_is_restored_from_a_backup_with_its_timers() -> Result<()> {
    let (cluster, ann, bob) = (&Stage::start(heroes::plan(2))?, Hero::at("ann"), Hero::at("bob"));
    let give = || wish(cluster, &ann, Wish::Give { to: "bob".into(), is_cursed: false });
    give()?;
    wish(cluster, &ann, Wish::Ring { in_ms: 100, repeats: true, ring: Ring::default() })?;
    let backup = url(cluster, "backup");
    decant(cluster, &format!("backup {backup}")).exits_with(0)?;
    give()?;
    await_diary(cluster, &bob, |diary| diary.coins == 2)?;

    let restore = |actor| decant(cluster, &format!("actor restore {actor} --from {backup}"));
    has(&restore("hero/eve").exits_with(2)?, "has no hero/eve")?;
    let (owner, restoring) = (cluster.location(&ann)?.node, restore("hero/ann").spawn()?);
    cluster.drain(&owner)?;
    restoring.exits_with(0)?;
    decant(cluster, &format!("uncordon {owner}")).exits_with(0)?;
    cluster.crash_owner(&ann)?;
    let rings = eventually(|| peek(cluster, &ann))?.rings;
    await_diary(cluster, &ann, |diary| diary.given == 1 && diary.rings > rings)?;
    check!(peek(cluster, &bob)?.coins == 2, "another actor went back too")
}

/// The overdue timer needs a load in the restore's own visit.
#[test]
fn a_restore_succeeds_though_its_actor_then_waits_since_loads_are_closed() -> Result<()> {
    let (cluster, ann) = (&Stage::start(heroes::plan(2))?, Hero::at("ann"));
    let give = || wish(cluster, &ann, Wish::Give { to: "bob".into(), is_cursed: false });
    give()?;
    wish(cluster, &ann, Wish::Ring { in_ms: 100, repeats: true, ring: Ring::default() })?;
    let backup = url(cluster, "backup");
    decant(cluster, &format!("backup {backup}")).exits_with(0)?;
    give()?;

    cluster.enter()?;
    let at = WallTime(std::time::UNIX_EPOCH.elapsed()?.as_micros().try_into()?);
    let abort = Abort { task: LOAD.into(), player: None, at };
    for nth in 0..6 {
        let txn = abort.write(&format!("hero/bad-{nth}").parse()?, &[]).context("no write")?;
        for (key, value) in txn.write {
            let put = ["put", &format!("decant/{key}"), &value.context("no value")?];
            ensure!(etcdctl(cluster, &put)?, "etcd has refused {key}");
        }
    }
    eventually(|| has(&decant(cluster, "status").exits_with(6)?, "keeps ending nodes"))?;

    decant(cluster, &format!("actor restore hero/ann --from {backup}")).exits_with(0)?;
    let shown = decant(cluster, "actor show hero/ann --json").json(0)?;
    assert_eq!(shown["condition"], "halted", "{shown}");
    check!(shown["contents"]["state"]["diary"]["given"] == 1, "it wasn't restored: {shown}")
}

#[test]
fn a_job_runs_on_its_schedule_until_it_is_cancelled_and_bad_orders_say_why() -> Result<()> {
    let cluster = &Stage::start(league(4))?;
    import(cluster, "", [0, 1, 2].map(line_of).concat())?.exits_with(0)?;
    let job = |line: &str| decant(cluster, &format!("job {line}"));
    for (order, words) in [
        ("a playr new_day", "no actors of kind"),
        ("a player new_dai", "no message named"),
        ("a player credit", "`gems`"),
        ("a player credit {\"gems\":1,\"gem\":1}", "no field `gem`"),
        ("a player credit {gems", "key must be a string"),
        ("a player new_day --every 0s", "at least a second"),
    ] {
        has(&job(&format!("start {order}")).exits_with(2)?, words)?;
    }
    // The first player has no room for a gem, and that stops no other.
    let said = job("start gift player credit {\"gems\":1}").exits_with(1)?;
    has(&said, "2 done, 1 failed, such as player/0")?;
    has(&job("start gift player new_day").exits_with(2)?, "cancel it first")?;

    has(&job("start often player new_day --every 1s").exits_with(0)?, "the next run is at")?;
    eventually(|| check!(days(cluster)?.iter().all(|days| *days >= 2), "it hasn't run twice"))?;
    let schedules = [format!("{JOBS}/all").parse()?];
    let owner = || anyhow::Ok(cluster.locate(&schedules)?.remove(0).node);
    let drained = owner()?;
    cluster.drain(&drained)?;
    let killed = owner()?;
    cluster.kill(&killed)?;
    cluster.restart(&killed)?;
    eventually(|| decant(cluster, &format!("uncordon {drained}")).exits_with(0))?;
    cluster.wait_settled()?;
    let before = days(cluster)?.into_iter().max().context("no players")?;
    eventually(|| check!(days(cluster)?.iter().all(|days| *days > before + 1), "it has stopped"))?;
    let runs = job("cancel often --json").json(0)?["runs"].as_u64().context("no runs")?;
    std::thread::sleep(std::time::Duration::from_secs(2));
    ensure!(days(cluster)?.iter().all(|days| (runs - 1..=runs).contains(days)), "it ran on");
    check!(job("list --json").json(0)?.as_array().map(Vec::len) == Some(1), "it is still listed")
}

#[test]
#[ignore = "a benchmark: run it in a release build, with --nocapture"]
fn times_of_bulk_work() -> Result<()> {
    let cluster = &Stage::start(league(4).with(&["protocol.sleep_after_ms=5000"]))?;
    let time = |what: &str, work: &mut dyn FnMut() -> Result<String>| {
        let began = Instant::now();
        work().map(|_| println!("{what}: {:.3?}", began.elapsed()))
    };
    for count in [100, 200_000] {
        let (text, backup) =
            (String::from_iter((0..count).map(line_of)), url(cluster, &format!("b{count}")));
        time(&format!("import {count}"), &mut || {
            import(cluster, "--replace", &text)?.exits_with(0)
        })?;
        std::thread::sleep(std::time::Duration::from_secs(20));
        for line in [
            "export --kind player".into(),
            format!("backup {backup}"),
            format!("export --kind player --from {backup}"),
            format!("actor restore player/7 --from {backup}"),
            format!("job start reset-{count} player new_day"),
            "actor call player/7 credit {\"gems\":0}".into(),
        ] {
            time(line.split(" file").next().unwrap_or_default(), &mut || {
                decant(cluster, &line).exits_with(0)
            })?;
        }
    }
    let best = BTreeMap::from_iter((0..1_000_000).map(|it| (it.to_string(), fastrand::u32(..))));
    let in_order =
        Vec::from_iter(best.iter().map(|(key, points)| json!({ "player": key, "points": points })));
    let board = json!({ "actor": "board/all", "version": 1, "state": { "best": best, "in_order": in_order } });
    time("import a million scores", &mut || import(cluster, "", board.to_string())?.exits_with(0))?;
    time("export them", &mut || decant(cluster, "export --actor board/all").exits_with(0))?;
    let (board, player) = (cluster.backend(&Board::at("all"))?, cluster.backend(&Player::at(7))?);
    let mut round = |number: u32| {
        board.ask(Score { player: number.to_string(), points: u32::MAX - number })?;
        board.ask(Rank { player: (number * 999).to_string() })?;
        board.ask(Top {}).map(|_| String::new())
    };
    time("1,000 scores, ranks and top tens", &mut || (0..1000).map(&mut round).collect())?;
    let mut ask = |_| player.ask(Credit { gems: 0 }).map(|_| String::new());
    time("1,000 asks by WebSocket", &mut || (0..1000).map(&mut ask).collect())?;
    let token = cluster.token("shop", &["*"], true);
    let mut call = |number| {
        let key = format!("Idempotency-Key: {number}\r\n");
        crate::calls::post(cluster, &token, "player/7/credit", &key, "{\"gems\":0}")
            .map(|_| String::new())
    };
    time("1,000 calls by HTTP", &mut || (0..1000).map(&mut call).collect())?;
    let large = json!({ "name": "x".repeat(900_000) }).to_string();
    let mut call = |number| {
        let key = format!("Idempotency-Key: large-{number}\r\n");
        let answer = crate::calls::post(cluster, &token, "player/7/register", &key, &large)?;
        check!(answer.0 == 200, "{answer:?}").map(|()| String::new())
    };
    time("100 calls by HTTP of 900 KB", &mut || (0..100).map(&mut call).collect())
}

#[test]
fn a_sleeper_whose_stored_address_is_damaged_passes_for_no_other_actor() -> Result<()> {
    let plan = league(3).with(&crate::HASTE[..2]).with(&["protocol.garbage_interval_ms=600000"]);
    let cluster = &Stage::start(plan)?;
    import(cluster, "", line_of(42))?.exits_with(0)?;
    await_sleep(cluster, &Player::at(42))?;
    for path in files_with(&cluster.snapshots_dir(), "player/42") {
        let mut bytes = fs::read(&path)?;
        while let Some(at) = bytes.windows(9).position(|it| it == b"player/42") {
            bytes[at + 8] ^= 1;
        }
        fs::write(path, bytes)?;
    }
    import(cluster, "", line_of(43))?.exits_with(0)?;
    let said = decant(cluster, "job start reset player new_day").exits_with(1)?;
    has(&said, "1 done, 1 of any kind unreadable")
}

#[test]
fn an_import_checks_timers_and_keeps_the_beat_of_an_overdue_tick() -> Result<()> {
    const HOUR: u64 = 3_600_000_000;
    let (cluster, ann) = (&Stage::start(heroes::plan(2))?, Hero::at("ann"));
    wish(cluster, &ann, Wish::Ring { in_ms: HOUR / 2000, repeats: true, ring: Ring::default() })?;
    let export = || {
        anyhow::Ok(
            parse(
                &decant(
                    cluster,
                    &format!("export --admin {}", cluster.admin_address(&cluster.running()[0])),
                )
                .exits_with(0)?,
            )?["hero/ann"]
                .clone(),
        )
    };
    let line = export()?;
    let changed = |changes: Value| {
        let mut timer = line["timers"][0].clone();
        changes.as_object().into_iter().flatten().for_each(|(key, it)| timer[key] = it.clone());
        timer
    };
    let send = |timers: Value, code| {
        let mut line = line.clone();
        line["timers"] = timers;
        import(cluster, "--replace", line.to_string())?.exits_with(code)
    };
    has(&send(json!([line["timers"][0], line["timers"][0]]), 5)?, "the same id")?;
    has(&send(json!([changed(json!({ "message": "rign" }))]), 5)?, "no message named")?;
    has(&send(json!([changed(json!({ "body": { "panics_wile": "" } }))]), 5)?, "panics_w")?;
    has(&send(json!([changed(json!({ "period_ns": 0 }))]), 5)?, "its period is 0")?;

    let next = line["timers"][0]["due_us"].as_u64().context("no time")?;
    send(
        json!([changed(
            json!({ "due_us": next - 3 * HOUR, "period_ns": HOUR * 1000, "skips": true })
        )]),
        0,
    )?;
    await_diary(cluster, &ann, |diary| diary.rings == 1)?;
    cluster.crash_owner(&ann)?;
    assert_eq!(eventually(export)?["timers"][0]["due_us"], next);
    Ok(())
}

#[test]
fn a_schedule_that_is_to_begin_now_has_its_first_run() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    let token = cluster.token("shop", &["decant.jobs/all"], true);
    for (ago, runs) in [(1, 1), (3600, 0)] {
        let from = std::time::UNIX_EPOCH.elapsed()?.as_secs() - ago;
        let order = json!({ "name": ago.to_string(), "kind": "player", "message": "new_day", "json": "{}", "every_s": 86_400, "from": from });
        let (_, answer) =
            crate::calls::post(cluster, &token, "decant.jobs/all/order", "", &order.to_string())?;
        assert_eq!(
            (&answer["Ok"]["runs"], &answer["Ok"]["next"]),
            (&json!(runs), &json!(from + 86_400)),
            "{answer}"
        );
    }
    Ok(())
}

#[test]
fn jobs_that_come_due_together_leave_room_at_the_admin_ports() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let (token, from) = (
        cluster.token("shop", &["decant.jobs/all"], true),
        std::time::UNIX_EPOCH.elapsed()?.as_secs() + 4,
    );
    for name in 0..40 {
        let order = json!({ "name": name.to_string(), "kind": "player", "message": "new_day", "json": "{}", "every_s": null, "from": from });
        assert_eq!(
            crate::calls::post(cluster, &token, "decant.jobs/all/order", "", &order.to_string())?.0,
            200
        );
    }
    let (table, address) =
        (format!("/proc/{}/net/tcp", cluster.pid("n1")?), cluster.admin_address("n1"));
    let std::net::IpAddr::V4(host) = address.ip() else { unreachable!("the harness uses IPv4") };
    let (own_end, mut most) =
        (format!(": {:08X}:{:04X} ", u32::from_ne_bytes(host.octets()), address.port()), 0);
    eventually(|| {
        let is_open = |line: &&str| line.contains(&own_end) && line.contains(" 01 ");
        most = most.max(fs::read_to_string(&table)?.lines().filter(is_open).count());
        let (_, player) = crate::calls::post(
            cluster,
            &cluster.token("shop", &["*"], true),
            "player/0/show",
            "",
            "",
        )?;
        check!(player["days"] == 40, "the player has {player}")
    })?;
    check!((1..128).contains(&most), "the port had {most} connections")
}

#[test]
fn an_actor_is_restored_with_a_timer_that_the_build_does_not_know() -> Result<()> {
    let (newer, older) = (&Stage::start(heroes::plan(2))?, &Stage::start(heroes::plan(1))?);
    let backup = url(newer, "backup");
    newer.enter()?;
    wish(newer, &Hero::at("ann"), Wish::Bonus { in_ms: 3_600_000 })?;
    decant(newer, &format!("backup {backup}")).exits_with(0)?;
    older.enter()?;
    decant(older, &format!("actor restore hero/ann --from {backup}")).exits_with(0)?;
    has(&decant(older, "export").exits_with(0)?, "bonus")
}

#[test]
fn an_order_for_a_job_that_was_lost_may_be_repeated_and_one_that_was_cancelled_is_new() -> Result<()>
{
    let cluster = &Stage::start(league(3))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    for (between, runs) in
        [("job list", 1), ("actor reset decant.jobs/all", 1), ("job cancel day", 2)]
    {
        decant(cluster, between).exits_with(0)?;
        decant(cluster, "job start day player new_day").exits_with(0)?;
        assert_eq!(days(cluster)?, [runs], "after {between}");
    }
    Ok(())
}

#[test]
fn a_job_that_is_ordered_again_after_a_reset_says_that_it_ran_nowhere() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let run = |line| decant(cluster, line).exits_with(0);
    has(&run("job start day player new_day")?, "1 done")?;
    run("actor reset decant.jobs/all")?;
    has(&run("job start day player new_day")?, "0 done, 1 left out, having had it")?;
    assert_eq!(days(cluster)?, [1]);
    Ok(())
}

#[test]
fn an_export_sends_no_control_character_to_the_terminal() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    let mut record: Value = serde_json::from_str(&line_of(0))?;
    record["state"]["name"] = "\u{9b}2J\u{7f}".into();
    import(cluster, "", record.to_string())?.exits_with(0)?;
    let printed = decant(cluster, "export").exits_with(0)?;
    has(&printed, r"\u009b2J\u007f")?;
    assert_eq!(parse(&printed)?["player/0"]["state"]["name"], record["state"]["name"]);
    Ok(())
}

#[test]
fn an_import_of_an_array_takes_all_but_its_bad_elements() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    let bad = line_of(1).replace("\"days\":0", "\"days\":NaN");
    let cut_short = format!("[{},{bad},{},", line_of(0), line_of(2)).replace('\n', "");
    let said = import(cluster, "", cut_short)?.exits_with(5)?;
    ["Imported 2 actors", "2: expected value", "cut short"].iter().try_for_each(|it| has(&said, it))
}
