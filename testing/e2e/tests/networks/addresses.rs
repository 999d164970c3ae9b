//! A drain is safe only once the network sends each of its doors elsewhere, even if no client is
//! talking: by ARP, by a slow provider's hook, and by BGP.

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::operator::Command;
use decant_e2e::pitch::{Doubts, News, Pitch};
use decant_harness::{
    check,
    cluster::{Cluster, Disk, Namespace, Plan, tethered},
    crowd::Crowd,
    eventually,
    raw::RawClient,
};
use decant_wire::{ClientFrame, DoorFrame};

use crate::{DOORS, ROUTER, adapt, log_in, owner_of, plan, shell, start};

/// Drains the node of a door whose only player is silent. The drain must not be safe for `wait`,
/// must say `why`, and must lose nobody once `let_go` has let the network follow.
fn drain_waits_for_the_network(
    cluster: &Cluster,
    hold_back: impl FnOnce() -> Result<()>,
    (wait, why): (Duration, &str),
    let_go: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let door = &cluster.doors()[0];
    let (mut player, node) = (log_in(cluster, door, "silent")?, owner_of(cluster, door)?);
    hold_back()?;
    cluster.command(&node, Command::Drain)??;
    let (began, drain) = (Instant::now(), || cluster.status(&node)?.drain.context("no drain"));
    eventually(|| {
        let drain = drain()?;
        check!(drain.blocked.as_ref().is_some_and(|it| it.contains(why)), "{drain:?}")
    })?;
    thread::sleep(wait.saturating_sub(began.elapsed()));
    ensure!(!drain()?.safe, "the drain is safe before the network has followed");
    let_go()?;
    cluster.drain(&node)?;
    cluster.switch_off(&node, Disk::Empty)?;
    check!(player.ask("add")? == 1, "the count is wrong")
}

#[test]
fn a_drain_waits_until_the_router_has_heard_of_each_address_by_arp() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    // This router never believes an announcement, and for a while it hears no ARP at all.
    Namespace::current()?.tune("ipv4/conf/eth0/drop_gratuitous_arp", "1")?;
    let deaf = "nft 'table arp deaf { chain in { type filter hook input priority 0; drop; }; }'";
    let door = cluster.door_addresses()[0].ip();
    // Nor does it forget what it knows, and so look the address up by itself.
    Namespace::current()?.tune("ipv4/neigh/eth0/delay_first_probe_time", "600")?;
    drain_waits_for_the_network(
        &cluster,
        || shell(deaf).map(drop),
        (Duration::ZERO, "has not taken the address"),
        || {
            let problems = cluster.statuses().into_iter().flat_map(|status| status.problems);
            let complaint = format!("the router {ROUTER} doesn't answer ARP from {door}");
            ensure!(problems.into_iter().any(|it| it.contains(&complaint)), "nobody says why");
            shell("nft delete table arp deaf").map(drop)
        },
    )
}

/// Nodes that reach the doors only through the router, with this hook.
fn routed(setup: &str, hook: &[&str]) -> Plan {
    let setup = format!("ip route replace {DOORS} via {ROUTER}\n{setup}");
    plan(&setup).with(&[&format!("doors.hook={hook:?}")])
}

/// Makes the calling thread's network a router, which knows no way to a door until it is told one.
fn become_router() -> Result<()> {
    let router = Namespace::current()?;
    router.tune("ipv4/ip_forward", "1")?;
    router.tune("ipv4/conf/all/send_redirects", "0")?;
    router.tune("ipv4/conf/eth0/send_redirects", "0")?;
    router.run("ip", &format!("route add blackhole {DOORS}\n"))
}

/// Waits until the router sends every door to the node that owns it.
fn wait_for_routes(cluster: &Cluster) -> Result<()> {
    eventually(|| {
        let routes = shell("ip route")?;
        cluster.overview()?.doors.into_iter().try_for_each(|door| {
            let owner = cluster.admin_address(&door.owner.context("no owner")?).ip();
            let route = format!("{} via {owner} ", door.address.0.ip());
            check!(routes.contains(&route), "no route {route} in {routes}")
        })
    })
}

/// A provider that changes the router's routes, but only while its gate is open. The hook waits for
/// that, or, with `&` as its `ending`, returns at once.
fn behind_a_slow_provider(
    folder: &Path,
    ending: &str,
    settings: &[&str],
) -> Result<Option<Cluster>> {
    let path = folder.display();
    let hook = format!(
        r#"[ $1 = announce ] || exit 0
           me=$(ip -4 -brief address show eth0 | grep -o '10[0-9.]*')
           until [ -s {path}/gate ]; do [ -d {path} ] || exit; sleep 0.1; done &&
               nsenter --net=$(cat {path}/gate) ip route replace $2 via $me {ending}"#
    );
    let plan = routed("", &["sh", "-c", &hook, "hook"]).with(settings);
    let Some(cluster) = start(plan)? else { return Ok(None) };
    become_router()?;
    open_gate(folder)?;
    eventually(|| cluster.wait_settled().and_then(|()| wait_for_routes(&cluster)))?;
    Ok(Some(cluster))
}

fn open_gate(folder: &Path) -> Result<()> {
    // The path of this thread's network, which lasts as long as the thread does.
    let router = Path::new("/proc").join(fs::read_link("/proc/thread-self")?).join("ns/net");
    Ok(fs::write(folder.join("gate"), router.display().to_string())?)
}

fn close_gate(folder: &Path) -> Result<()> {
    Ok(fs::remove_file(folder.join("gate"))?)
}

fn drain_waits_for_a_slow_provider(ending: &str, wait: Duration, why: &str) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let Some(cluster) = behind_a_slow_provider(folder, ending, &[])? else { return Ok(()) };
    drain_waits_for_the_network(&cluster, || close_gate(folder), (wait, why), || open_gate(folder))
}

/// No node is declared dead for a pause, and no session expires.
const PATIENT: [&str; 2] =
    ["protocol.failure_timeout_ms=20000", "protocol.session_timeout_ms=600000"];

/// Seats Ann at a pitch, and names the node of her door and another.
fn seat_ann(cluster: &Cluster) -> Result<(RawClient, String, String)> {
    let door = &cluster.doors()[0];
    let mut ann = RawClient::stranger_at(cluster, door);
    ann.hello(&cluster.token("ann", &["*"], false), None)?;
    ann.subscribe(Pitch::at(1).address())?;
    let source = owner_of(cluster, door)?;
    let other = cluster.running().into_iter().find(|it| *it != source).context("no other node")?;
    Ok((ann, source, other))
}

fn backend_at_the_pitch(cluster: &Cluster, node: &str) -> Result<RawClient> {
    let mut backend = RawClient::stranger_at(cluster, &cluster.client_url(node));
    backend.hello(&cluster.token("backend", &["*"], true), None)?;
    backend.join(Pitch::at(1).address().as_str())?;
    Ok(backend)
}

fn news_of_ann(cluster: &Cluster, node: &str) -> Result<Vec<String>> {
    let news = backend_at_the_pitch(cluster, node)?.call(&News)?.into_iter();
    Ok(Vec::from_iter(news.filter(|it| it.starts_with("ann"))))
}

/// The provider keeps the move at the step where the target has the socket, and the source gets its packets.
fn pause_the_source(cluster: &Cluster, folder: &Path, source: &str) -> Result<()> {
    close_gate(folder)?;
    cluster.command(source, Command::Drain)??;
    eventually(|| {
        let status = cluster.status(source)?;
        let waits = status.moves.iter().all(|it| it.step.ends_with("confirming"));
        check!(waits && !status.moves.is_empty() && status.ranges.is_empty(), "{status:?}")
    })?;
    cluster.pause(source)
}

#[test]
fn a_client_is_not_away_while_its_packets_wait_at_the_source_of_its_door() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let Some(cluster) = behind_a_slow_provider(folder.path(), "&", &PATIENT)? else {
        return Ok(());
    };
    let (mut ann, source, other) = seat_ann(&cluster)?;
    let news = || news_of_ann(&cluster, &other);

    let is_over = AtomicBool::new(false);
    let heard = thread::scope(|scope| {
        // Each ping ends a read.
        scope.spawn(|| while ann.socket.read().is_ok_and(|_| !is_over.load(Relaxed)) {});
        let stall_the_source = || {
            pause_the_source(&cluster, folder.path(), &source)?;
            thread::sleep(Duration::from_secs(6));
            cluster.resume(&source)?;
            thread::sleep(Duration::from_secs(3));
            news()
        };
        let heard = stall_the_source();
        is_over.store(true, Relaxed);
        heard
    })?;
    ensure!(heard.is_empty(), "the pitch heard {heard:?}");

    // A true silence doesn't wait for the move's end.
    eventually(|| check!(news()? == ["ann away"], "the pitch heard {:?}", news()?))
}

/// Her silence can't be told from answers that wait at the source. So she is in doubt, unless her silence was
/// long enough before the target found the packets late.
#[test]
fn a_silent_client_is_reported_in_time_though_the_source_of_its_door_is_behind() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let Some(cluster) = behind_a_slow_provider(folder.path(), "&", &PATIENT)? else {
        return Ok(());
    };
    let (mut ann, source, other) = seat_ann(&cluster)?;
    let is_silent = AtomicBool::new(false);
    thread::scope(|scope| {
        let (ann, is_silent) = (&mut ann, &is_silent);
        // She answers pings until the source is paused.
        scope.spawn(move || while ann.socket.read().is_ok_and(|_| !is_silent.load(Relaxed)) {});
        let listen = || {
            let paused = pause_the_source(&cluster, folder.path(), &source);
            is_silent.store(true, Relaxed);
            paused?;
            thread::sleep(Duration::from_secs(10));
            let doubts = || anyhow::Ok(backend_at_the_pitch(&cluster, &other)?.call(&Doubts)?);
            let heard =
                news_of_ann(&cluster, &other).and_then(|news| Ok([doubts()?, news].concat()));
            cluster.resume(&source)?;
            heard
        };
        let heard = listen()?;
        ensure!(
            heard.iter().any(|it| it.starts_with("ann")),
            "the pitch has heard nothing of a silence of 10 s"
        );
        anyhow::Ok(())
    })?;
    let news = || news_of_ann(&cluster, &other);
    eventually(|| check!(news()? == ["ann away"], "the pitch heard {:?}", news()?))
}

#[test]
fn a_drain_waits_for_a_provider_that_moves_an_address_after_its_hook_has_returned() -> Result<()> {
    drain_waits_for_a_slow_provider("&", Duration::ZERO, "the network still sends")
}

#[test]
#[ignore = "takes over a minute; `make networks` runs it"]
fn a_drain_waits_a_minute_for_such_a_provider() -> Result<()> {
    drain_waits_for_a_slow_provider("&", Duration::from_secs(60), "the network still sends")
}

#[test]
#[ignore = "takes over a minute; `make networks` runs it"]
fn a_drain_waits_for_a_hook_that_takes_a_minute() -> Result<()> {
    drain_waits_for_a_slow_provider("", Duration::from_secs(60), "has not taken the address")
}

#[test]
fn all_doors_wait_for_the_network_side_by_side_also_while_other_nodes_drain() -> Result<()> {
    let never_moves = Plan { nodes: 5, ..routed("", &["true"]) };
    let Some(cluster) = start(never_moves)? else { return Ok(()) };
    for node in ["n1", "n2"] {
        cluster.command(node, Command::Drain)??;
    }
    eventually(|| {
        let moves = cluster.statuses().into_iter().flat_map(|status| status.moves);
        let waiting = moves.filter(|it| it.step.ends_with("confirming")).count();
        check!(waiting == 8, "only {waiting} of 8 doors have got that far")
    })
}

/// Nodes that each run BIRD with the files of `deploy/bgp`, and have a `/run` of their own.
fn bgp_nodes(router_as: &str, folder: &Path) -> Result<Plan> {
    let changes =
        [("10.0.0.1", ROUTER), ("ROUTER_AS = 65000", &format!("ROUTER_AS = {router_as}"))];
    let config = adapt("bgp/bird.conf", &changes, folder)?;
    let setup = format!(
        "mount -t tmpfs none /run; mkdir /run/bird /run/decant-doors
         setpriv --pdeathsig KILL bird -f -c {config} &
         until [ -S /run/bird/bird.ctl ]; do sleep 0.1; done"
    );
    let hook = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/bgp/bird-hook");
    let plan = routed(&setup, &[hook]);
    let arguments = ["--mount".into(), "sh".into()].into_iter().chain(plan.arguments).collect();
    Ok(Plan { program: "unshare".into(), arguments, ..plan })
}

fn doors_follow_bgp(router_as: &str) -> Result<()> {
    if Namespace::create(0).is_err() {
        decant_harness::say_skipped("BGP routers need root");
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    let cluster = Cluster::start(bgp_nodes(router_as, folder.path())?)?;
    become_router()?;
    let config = format!(
        "router id {ROUTER};
         protocol device {{}}
         protocol kernel {{ ipv4 {{ export all; }}; }}
         protocol bgp {{
             local {ROUTER} as {router_as}; neighbor range 10.77.1.0/24 as 65001; direct;
             ipv4 {{ import all; export none; }};
         }}"
    );
    fs::write(folder.path().join("router.conf"), config)?;
    let mut bird = tethered("/usr/sbin/bird");
    bird.current_dir(folder.path()).args(["-f", "-c", "router.conf", "-s", "router.ctl"]);
    let _bird = cluster.spawn(bird)?;
    wait_for_routes(&cluster)?;

    let crowd = Crowd::plain(&cluster, &cluster.doors(), 32)?;
    for node in ["n1", "n2"] {
        cluster.drain(node)?;
        // The router keeps a route for minutes after its session has gone silent like this.
        cluster.switch_off(node, Disk::Empty)?;
        cluster.add(1)?;
        cluster.wait_settled()?;
    }
    crowd.finish_undisturbed()?;

    // A frozen node withdraws nothing, and its BIRD runs on. Only the generation can decide.
    let door = &cluster.doors()[0];
    let frozen = owner_of(&cluster, door)?;
    cluster.pause(&frozen)?;
    eventually(|| check!(owner_of(&cluster, door)? != frozen, "it still has the door"))?;
    wait_for_routes(&cluster)?;
    check!(log_in(&cluster, door, "late")?.ask("add")? == 1, "the count is wrong")
}

#[test]
fn doors_follow_bgp_to_a_router_in_another_as() -> Result<()> {
    doors_follow_bgp("65000")
}

#[test]
#[ignore = "much like the last; `make networks` runs it"]
fn doors_follow_bgp_to_a_router_in_the_same_as() -> Result<()> {
    doors_follow_bgp("65001")
}

#[test]
fn clients_are_told_the_public_names_of_doors() -> Result<()> {
    let name = |door| format!(r#""10.77.128.{door}" = "door-{door}.example.com:443""#);
    let names = (1..=16).map(name).collect::<Vec<_>>().join(", ");
    let plan = plan("").with(&[&format!("doors.public_names={{ {names} }}")]);
    let Some(cluster) = start(plan)? else { return Ok(()) };
    let mut player = decant_harness::raw::RawClient::stranger_at(&cluster, &cluster.doors()[0]);
    let token = cluster.token("player", &[], false);
    player.send(&ClientFrame::Hello { token, session: None, epoch: 0, window: 0, clock: false });
    let told = player.wait_for(|frame| match frame {
        DoorFrame::Welcome { doors, .. } => Some(doors),
        _ => None,
    })?;
    let listed: Vec<_> = cluster.overview()?.doors.into_iter().map(|door| door.url).collect();
    ensure!(listed[0] == "wss://door-1.example.com:443/", "the doors are {listed:?}");
    check!(!told.is_empty() && told.iter().all(|url| listed.contains(url)), "it was told {told:?}")
}
