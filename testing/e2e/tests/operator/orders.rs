//! Orders that come twice or late, commands with rivals, and commands through a node that knows too little.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    os::unix::fs::symlink,
    process::Child,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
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
    cluster::{Cluster, Cut, DirectoryKind, NetworkKind, Plan, StoreKind},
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

/// Passes requests on to a node, but gives each that `begins` so to `take`, and then breaks its connection.
fn catch_requests<T: Send + 'static>(
    node: SocketAddr,
    begins: &'static str,
    take: impl Fn(Vec<u8>) -> T + Copy + Send + 'static,
) -> Result<(SocketAddr, mpsc::Receiver<T>)> {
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
                    if request.starts_with(begins.as_bytes()) {
                        command.set_read_timeout(Some(Duration::from_secs(1)))?;
                        let _ = command.read_to_end(&mut request);
                        let _ = keep.send(take(request));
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

/// Runs a command whose requests are kept if they begin so.
fn begin(
    cluster: &Cluster,
    line: &str,
    begins: &'static str,
) -> Result<(Child, mpsc::Receiver<Vec<u8>>)> {
    let (address, kept) = catch_requests(cluster.admin_address("n1"), begins, |request| request)?;
    Ok((decant(cluster, &format!("{line} --admin {address}")).spawn()?, kept))
}

/// Gives a node a request that was kept, and returns its answer.
fn deliver(node: SocketAddr, request: &[u8]) -> Result<String> {
    let (mut late, mut answer) = (TcpStream::connect(node)?, [0; 4096]);
    let mut heard = String::new();
    late.write_all(request)?;
    while !["}", "]", "null"].iter().any(|end| heard.ends_with(end))
        && let length @ 1.. = late.read(&mut answer)?
    {
        heard += str::from_utf8(&answer[..length])?;
    }
    Ok(heard)
}

/// The command line with which a command says that its order is settled.
fn advice_in(said: &str) -> Result<String> {
    has(said, "outcome is unknown")?;
    let line = said.lines().find_map(|it| it.trim().strip_prefix("decant order settle"));
    Ok(format!("order settle{}", line.with_context(|| format!("no advice is in: {said}"))?))
}

#[test]
fn no_order_about_a_node_or_a_ban_takes_effect_after_its_command_has_ended() -> Result<()> {
    let cluster = &Stage::start(Plan { tls: false, ..league(4) })?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let lines = ["move player/0 n3", "ban eve", "unban eve", "uncordon n2"];
    for begun in lines.map(|line| begin(cluster, line, "POST")) {
        let (command, kept) = begun?;
        has(&command.exits_with(3)?, "outcome is unknown")?;
        has(&deliver(cluster.admin_address("n1"), &kept.try_recv()?)?, "the order had expired")?;
    }
    Ok(())
}

/// A line to the directory, and the write that is yet to go on it.
type Stalled = (TcpStream, Vec<u8>);

/// Passes all on to the directory, but for the first write that has these words. That line then stalls.
fn stall_a_write(
    directory: SocketAddr,
    words: &'static str,
) -> Result<(SocketAddr, mpsc::Receiver<Stalled>)> {
    let (listener, (keep, kept)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for mut node in listener.incoming().flatten() {
            let keep = keep.clone();
            thread::spawn(move || -> Result<()> {
                let (mut line, mut bytes) = (TcpStream::connect(directory)?, vec![0; 1 << 20]);
                let (mut answers, mut back) = (line.try_clone()?, node.try_clone()?);
                thread::spawn(move || io::copy(&mut answers, &mut back));
                while let length @ 1.. = node.read(&mut bytes)? {
                    if String::from_utf8_lossy(&bytes[..length]).contains(words) {
                        return Ok(keep.send((line, bytes[..length].to_vec()))?);
                    }
                    line.write_all(&bytes[..length])?;
                }
                Ok(line.shutdown(Shutdown::Both)?)
            });
        }
    });
    Ok((address, kept))
}

#[test]
fn no_ban_takes_effect_after_the_operator_has_seen_that_it_has_not() -> Result<()> {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    let cluster = &Stage::start(Plan { directory, network, ..league(3) })?;
    let (proxy, stalled) = stall_a_write(cluster.directory().address(0), "ban/mallory")?;
    cluster.kill("n1")?;
    cluster.set_own_settings("n1", &[&format!("directory.embedded=\"{proxy}\"")])?;
    cluster.restart("n1")?;
    cluster.wait_settled()?;

    has(&decant(cluster, "ban mallory").exits_with(3)?, "outcome is unknown")?;
    let bans = format!("bans --admin {}", cluster.admin_address("n2"));
    has(&decant(cluster, &bans).exits_with(0)?, "Nobody is banned")?;
    let (mut line, write) = stalled.try_recv()?;
    line.write_all(&write)?;
    thread::sleep(Duration::from_secs(1));
    has(&decant(cluster, &bans).exits_with(0)?, "Nobody is banned")
}

#[test]
fn no_order_takes_effect_after_its_command_has_reported_it_void() -> Result<()> {
    let cluster = &Stage::start(Plan { tls: false, ..league(4) })?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let lines = [
        "actor reset player/0",
        "actor delete player/0",
        "actor delete --for-good player/0",
        "parked discard player/0",
        "actor delete player/1",
    ];
    let mut requests = Vec::new();
    for begun in lines.map(|line| begin(cluster, line, "POST /v1/actors")) {
        let (command, kept) = begun?;
        has(&command.exits_with(5)?, "the order is void")?;
        requests.push(kept.try_recv()?);
    }
    // This actor comes into being only after its deletion has become void.
    import(cluster, "", line_of(1))?.exits_with(0)?;
    cluster.displace(&Player::at(0))?;
    for request in requests {
        has(&deliver(cluster.admin_address("n1"), &request)?, "the order is void")?;
    }
    check!([credit(cluster, 0, 0)?, credit(cluster, 1, 0)?] == [1000; 2], "a state has changed")
}

#[test]
fn a_command_whose_answer_is_lost_learns_that_its_order_is_done() -> Result<()> {
    let cluster = &Stage::start(Plan { tls: false, ..league(4) })?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    let node = cluster.admin_address("n1");
    let (address, answers) = catch_requests(node, "POST /v1/actors", move |it| deliver(node, &it))?;
    let command = decant(cluster, &format!("actor delete player/0 --admin {address}")).spawn()?;
    has(&answers.recv()??, "200 OK")?;
    has(&command.exits_with(0)?, "player/0 was deleted")?;
    check!(parse(&decant(cluster, "export").exits_with(0)?)?.is_empty(), "it is still there")
}

#[test]
fn an_order_with_an_unknown_outcome_is_settled_as_it_has_fallen_out() -> Result<()> {
    let cluster = &Stage::start(Plan { tls: false, ..league(4) })?;
    import(cluster, "", line_of(0) + &line_of(1))?.exits_with(0)?;
    let [done, void] =
        [0, 1].map(|it| begin(cluster, &format!("actor delete player/{it}"), "POST"));
    let (done, void) = (done?, void?);
    has(&deliver(cluster.admin_address("n1"), &done.1.recv()?)?, "200 OK")?;
    let [settle_done, settle_void] = [done.0, void.0].map(|it| advice_in(&it.exits_with(3)?));
    let (settle_done, settle_void) = (settle_done?, settle_void?);
    has(&decant(cluster, &settle_void).exits_with(5)?, "player/1  void")?;
    has(&deliver(cluster.admin_address("n1"), &void.1.recv()?)?, "the order is void")?;
    for number in [0, 1] {
        cluster.crash_owner(&Player::at(number))?;
        has(&decant(cluster, &settle_done).exits_with(0)?, "player/0  done")?;
        let rows = decant(cluster, &format!("{settle_void} --json")).json(5)?;
        assert_eq!(rows, json!([{ "actor": "player/1", "outcome": "void" }]));
    }
    assert_eq!(parse(&decant(cluster, "export").exits_with(0)?)?, parse(&line_of(1))?);
    has(&decant(cluster, "order settle 7-1 player/1").exits_with(1)?, "forgotten")?;
    has(&decant(cluster, "order settle 7 player/1").exits_with(2)?, "two numbers")
}

#[test]
fn an_import_that_cannot_settle_its_lines_says_how_to() -> Result<()> {
    let plan = Plan { store: StoreKind::S3, ..league(3) };
    let cluster = &Stage::start(plan.with(&crate::HASTE))?;
    import(cluster, "", line_of(0))?.exits_with(0)?;
    decant(cluster, "actor call player/0 credit {\"gems\":1}").exits_with(0)?;
    await_sleep(cluster, &Player::at(0))?;
    cluster.store().pause()?;
    let said = import(cluster, "--replace", line_of(0) + &line_of(1))?.exits_with(3)?;
    has(&said, "Imported 1 actors")?;
    cluster.store().resume()?;
    eventually(|| has(&decant(cluster, &advice_in(&said)?).exits_with(5)?, "player/0  void"))?;
    check!(credit(cluster, 0, 0)? == 1001, "it was imported")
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
