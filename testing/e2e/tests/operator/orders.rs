//! Orders that come twice or late, commands with rivals, and commands through a node that knows too little.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    os::unix::fs::symlink,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use decant::Actor;
use decant_admin::{ClientError, GivenOrder};
use decant_core::api::{
    backup::{BackupOrder, CutNumber},
    dumps::Wanted,
    operator::{Command, Refusal, Reply},
    orders::{Order, OrderId},
};
use decant_core::{ids::Range, time::WallTime};
use decant_harness::{
    check,
    cluster::{Cluster, Cut, Plan, StoreKind},
    eventually,
    stage::Stage,
};
use league::{Credit, Player};
use serde_json::json;

use crate::{
    actors::await_sleep,
    calls::league,
    command::{Exits, decant, has},
    data::{import, parse},
    erasure::files_with,
};

pub(crate) fn line_of(number: usize) -> String {
    let state = json!({ "name": number.to_string(), "gems": 1000, "energy": 0, "days": 0 });
    json!({ "actor": format!("player/{number}"), "version": 1, "state": state }).to_string() + "\n"
}

fn credit(cluster: &Cluster, number: usize, gems: u32) -> Result<u64> {
    cluster.backend(&Player::at(number))?.ask(Credit { gems })
}

#[test]
fn an_actor_obeys_an_order_once_through_a_sleep_a_move_a_crash_and_its_deletion() -> Result<()> {
    let (cluster, player) = (&Stage::start(league(4).with(&crate::HASTE))?, Player::at(0));
    let order = |lifetime| anyhow::Ok(GivenOrder::new(&cluster.status("n1")?, lifetime)?);
    let send = |order: &GivenOrder| {
        let (admin, dump) =
            (cluster.admin(&cluster.running()[0]), serde_json::from_str(&line_of(0))?);
        anyhow::Ok(
            cluster.tasks().block_on(admin.import(order, vec![dump], true, false))?.remove(0),
        )
    };
    let first = order(Duration::from_secs(600))?;
    let repeat = || eventually(|| send(&first)?.map_or(Ok(()), |why| Err(why.into())));
    repeat()?;
    decant(cluster, "actor call player/0 credit {\"gems\":1}").exits_with(0)?;
    await_sleep(cluster, &player)?;
    repeat()?;
    assert_eq!(credit(cluster, 0, 1)?, 1002);
    cluster.displace(&player)?;
    repeat()?;
    assert_eq!(credit(cluster, 0, 1)?, 1003);
    cluster.crash_owner(&player)?;
    repeat()?;
    assert_eq!(credit(cluster, 0, 1)?, 1004);

    eventually(|| decant(cluster, "actor delete player/0").exits_with(0))?;
    repeat()?;
    assert_eq!(send(&order(Duration::ZERO)?)?, Some(ClientError::Refused(Refusal::Expired)));
    check!(parse(&decant(cluster, "export").exits_with(0)?)?.is_empty(), "it has come back")
}

#[test]
fn an_import_that_is_sent_again_after_a_death_undoes_no_turn() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..league(4) };
    let cluster = &Stage::start(plan.with(&crate::HASTE))?;
    for number in [0, 1] {
        cluster.move_actor(Player::at(number).address(), "n2", Duration::ZERO)?;
    }
    import(cluster, "", line_of(0))?.exits_with(0)?;
    await_sleep(cluster, &Player::at(0))?;
    // The sleeper holds up the node's answer for both lines.
    cluster.store().pause()?;
    let importing = import(cluster, "--replace", line_of(0) + &line_of(1))?.spawn()?;
    assert_eq!(eventually(|| credit(cluster, 1, 5))?, 1005);
    cluster.kill("n2")?;
    cluster.store().resume()?;
    has(&importing.exits_with(0)?, "Imported 2 actors")?;
    assert_eq!(credit(cluster, 1, 0)?, 1005);
    Ok(())
}

#[test]
fn an_import_names_an_actor_that_existed_though_its_node_has_just_died() -> Result<()> {
    let cluster = &Stage::start(league(4))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    cluster.move_actor(Player::at(0).address(), "n2", Duration::ZERO)?;
    // No recovery can begin before the first try.
    cluster.directory().pause_all()?;
    cluster.kill("n2")?;
    let importing = import(cluster, "", line_of(0))?.spawn()?;
    thread::sleep(Duration::from_secs(1));
    cluster.directory().resume_all()?;
    has(&importing.exits_with(5)?, "player/0 exists")
}

/// Passes requests on to a node, but keeps a `POST` and breaks its connection.
fn keep_an_order(node: SocketAddr) -> Result<(SocketAddr, mpsc::Receiver<Vec<u8>>)> {
    let (listener, (keep, kept)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for mut command in listener.incoming().flatten() {
            let keep = keep.clone();
            thread::spawn(move || -> Result<()> {
                let (mut node, mut bytes) = (TcpStream::connect(node)?, [0; 4096]);
                let (mut answers, mut back) = (node.try_clone()?, command.try_clone()?);
                thread::spawn(move || io::copy(&mut answers, &mut back));
                while let length @ 1.. = command.read(&mut bytes)? {
                    let mut request = bytes[..length].to_vec();
                    if request.starts_with(b"POST") {
                        command.set_read_timeout(Some(Duration::from_secs(1)))?;
                        let _ = command.read_to_end(&mut request);
                        keep.send(request)?;
                        return Ok(command.shutdown(Shutdown::Both)?);
                    }
                    node.write_all(&request)?;
                }
                Ok(())
            });
        }
    });
    Ok((address, kept))
}

#[test]
fn no_order_takes_effect_after_its_command_has_ended() -> Result<()> {
    let cluster = &Stage::start(Plan { tls: false, ..league(4) })?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let node = cluster.admin_address("n1");
    let begin = |line: &str| {
        let (address, kept) = keep_an_order(node)?;
        anyhow::Ok((decant(cluster, &format!("{line} --admin {address}")).spawn()?, kept))
    };
    let lines = [
        "actor reset player/0",
        "actor delete player/0",
        "actor delete --for-good player/0",
        "parked discard player/0",
        "move player/0 n3",
        "ban eve",
        "unban eve",
        "uncordon n2",
    ];
    for begun in lines.map(begin) {
        let ((command, kept), mut answer) = (begun?, [0; 4096]);
        command.exits_with(3)?;
        let (mut late, mut heard) = (TcpStream::connect(node)?, String::new());
        late.write_all(&kept.try_recv()?)?;
        while !heard.ends_with('}')
            && let length @ 1.. = late.read(&mut answer)?
        {
            heard += str::from_utf8(&answer[..length])?;
        }
        has(&heard, "the order had expired")?;
    }
    check!(credit(cluster, 0, 0)? == 1000, "its state has changed")
}

#[test]
fn exports_that_begin_together_each_have_their_own_actors() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    import(cluster, "", String::from_iter((0..4).map(line_of)))?.exits_with(0)?;
    for _ in 0..5 {
        // They all wait for this node's number.
        cluster.pause("n3")?;
        let export = |number| decant(cluster, &format!("export --actor player/{number}")).spawn();
        let exports = [0, 1, 2, 3].map(export);
        thread::sleep(Duration::from_millis(200));
        cluster.resume("n3")?;
        for (number, export) in exports.into_iter().enumerate() {
            assert_eq!(parse(&export?.exits_with(0)?)?, parse(&line_of(number))?);
        }
    }
    Ok(())
}

#[test]
fn a_cut_obeys_only_the_command_that_took_it() -> Result<()> {
    let cluster = &Stage::start(league(3))?;
    let obey = |id, order| {
        let admin = cluster.admin("n1").under(Order { id: OrderId(id), until: WallTime(u64::MAX) });
        match cluster.tasks().block_on(admin.command(Command::Backup(order)))? {
            Reply::Backup(status) => Ok(status),
            other => bail!("{other:?}"),
        }
    };
    let number = CutNumber(obey(1, BackupOrder::Look)?.number.0 + 1);
    let own = obey(1, BackupOrder::Cut(number))?;
    let export =
        BackupOrder::Export { number, wanted: Wanted::All, ranges: vec![Range::ALL], taken: 0 };
    for order in [BackupOrder::Cut(number), export, BackupOrder::End(number)] {
        assert_eq!(obey(2, order)?, own);
    }
    Ok(())
}

#[test]
fn a_node_that_is_starting_or_has_an_old_view_passes_for_no_cluster() -> Result<()> {
    let cluster = &Stage::start(league(4))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let [n1, n2] = ["n1", "n2"].map(|node| cluster.admin_address(node));
    cluster.cut("n1", Cut::Directory, false)?;
    // It waits for n1, which may notice in that time.
    let banning = decant(cluster, &format!("ban eve --admin {n2}")).spawn()?;
    eventually(|| has(&decant(cluster, &format!("bans --admin {n2}")).exits_with(0)?, "eve"))?;
    has(&decant(cluster, "bans").exits_with(0)?, "eve")?;
    banning.wait_with_output()?;

    cluster.kill("n1")?;
    cluster.restart("n1")?;
    ensure!(!eventually(|| cluster.status("n1"))?.ready, "it has joined");
    for (line, words) in [("bans", "eve"), ("nodes", "n4"), ("export --actor player/0", "gems")] {
        has(&decant(cluster, &format!("{line} --admin {n1},{n2}")).exits_with(0)?, words)?;
    }
    for line in
        ["bans", "unban eve", "nodes", "connections", "quarantine", "roll --all --exec true"]
    {
        has(&decant(cluster, line).exits_with(5)?, "has not joined")?;
    }
    let bans = cluster.tasks().block_on(cluster.admin("n1").bans());
    check!(bans == Err(Refusal::NotReady.into()), "it lists {bans:?}")
}

#[test]
fn passing_errors_of_an_object_neither_undo_a_deletion_nor_cut_one_short() -> Result<()> {
    let plan = league(3).with(&crate::HASTE[..2]).with(&["protocol.garbage_interval_ms=600000"]);
    let cluster = &Stage::start(plan)?;
    import(cluster, "", line_of(0) + &line_of(1))?.exits_with(0)?;
    decant(cluster, "actor delete --for-good player/0").exits_with(0)?;
    // It is shown as ended, awake or asleep. But a sweep ranks each of so few actors while it is awake.
    let owner = cluster.location(&Player::at(0))?.node;
    let is_awake = || {
        anyhow::Ok(
            cluster.status(&owner)?.top_actors.iter().any(|it| it.actor.as_str() == "player/0"),
        )
    };
    eventually(|| {
        import(cluster, "--replace", line_of(0))?.exits_with(5)?;
        check!(is_awake()?, "it isn't ranked")
    })?;
    eventually(|| check!(!is_awake()?, "it doesn't sleep"))?;
    await_sleep(cluster, &Player::at(1))?;
    let objects = files_with(&cluster.snapshots_dir(), "player/");
    for path in &objects {
        fs::rename(path, path.with_extension("aside"))?;
        symlink(path, path)?;
    }
    let importing = import(cluster, "--replace", line_of(0))?.spawn()?;
    decant(cluster, "actor delete player/1").exits_with(7)?;
    // By the end of its minute, the nodes know that the store works and these objects don't.
    ensure!(!importing.wait_with_output()?.status.success(), "it has come back");
    decant(cluster, "actor delete player/1").exits_with(7)?;
    objects.iter().try_for_each(|path| fs::rename(path.with_extension("aside"), path))?;
    has(&import(cluster, "--replace", line_of(0))?.exits_with(5)?, "deleted for good")?;
    check!(credit(cluster, 1, 0)? == 1000, "the other has changed")
}

#[test]
fn a_job_whose_part_is_lost_says_so_and_has_its_next_run() -> Result<()> {
    let plan = league(3).with(&crate::HASTE[..2]).with(&["protocol.garbage_interval_ms=600000"]);
    let cluster = &Stage::start(plan)?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    await_sleep(cluster, &Player::at(0))?;
    // Some parts wait for this sleeper's address.
    let objects = files_with(&cluster.snapshots_dir(), "player/0");
    for path in &objects {
        fs::rename(path, path.with_extension("aside"))?;
        symlink(path, path)?;
    }
    decant(cluster, "job start once player new_day --no-wait").exits_with(0)?;
    decant(cluster, "job start often player new_day --every 1s").exits_with(0)?;
    let runs = || anyhow::Ok(decant(cluster, "job list --json").json(0)?[0]["runs"].as_u64());
    eventually(|| check!(runs()? == Some(1), "it has yet to run"))?;
    eventually(|| {
        let list = decant(cluster, "job list").exits_with(0)?;
        let admin = cluster.admin("n1");
        let jobs = cluster.tasks().block_on(admin.show_actor(&"decant.jobs/all".parse()?))?;
        for job in ["once", "often"] {
            let run = &jobs.contents.as_ref().expect("it is awake").state["jobs"][job]["run"];
            let parts = (0..64).map(|number| format!("decant.part/{run}-{number}").parse());
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            let resets = parts.iter().map(|it| admin.reset_actor(it));
            cluster.tasks().block_on(futures_util::future::join_all(resets));
        }
        has(&list, "may have missed this run")
    })?;
    objects.iter().try_for_each(|path| fs::rename(path.with_extension("aside"), path))?;
    let before = runs()?;
    eventually(|| check!(runs()? > before, "it doesn't run again"))
}

#[test]
fn an_ended_actor_remembers_its_orders_through_many_sweeps() -> Result<()> {
    let cluster = &Stage::start(league(3).with(&crate::HASTE))?;
    let (admin, order) =
        (cluster.admin("n1"), GivenOrder::new(&cluster.status("n1")?, Duration::from_secs(600))?);
    let send = || {
        let dump = serde_json::from_str(&line_of(0))?;
        check!(
            cluster.tasks().block_on(admin.import(&order, vec![dump], false, false))? == [None],
            "it was refused"
        )
    };
    send()?;
    decant(cluster, "actor delete player/0").exits_with(0)?;
    thread::sleep(Duration::from_secs(3));
    send()?;
    check!(parse(&decant(cluster, "export").exits_with(0)?)?.is_empty(), "it has come back")
}
