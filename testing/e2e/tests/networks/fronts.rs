//! One public address, behind a router that drops foreign sources.

use std::{
    io::{self, Write},
    net::{TcpStream, UdpSocket},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::{Command, Phase, Reply};
use decant_harness::{
    PATIENCE, check,
    cluster::{Cluster, DirectoryKind, Disk, Namespace, NetworkKind, Plan, tethered},
    crowd::Crowd,
    eventually, raw,
};
use tungstenite::Connector;

use crate::{
    adapt,
    browser::Browser,
    link::{Link, Quality},
    log_in,
    players::Players,
    shell, start,
};

const DECANT: &str = env!("CARGO_BIN_EXE_decant-under-test");

/// The tunnel is wider than the players' link, so that large answers need ICMP.
pub(crate) fn plan(setup: &str) -> Plan {
    let decant = Some(DECANT.into());
    Plan { network: NetworkKind::Front, decant, ..crate::plan(setup) }.with(&["front.mtu=1500"])
}

/// Go, Python and Chromium, on a slow, lossy and narrow link.
pub(crate) struct StockClients {
    programs: Players,
    browser: Browser,
    _link: Link,
}

impl StockClients {
    pub(crate) fn connect(cluster: &Cluster) -> Result<Self> {
        Self::connect_to(cluster, &cluster.doors()[0])
    }

    fn connect_to(cluster: &Cluster, url: &str) -> Result<Self> {
        let link = Link::new(cluster, Quality::ORDINARY)?;
        let (programs, browser) =
            (Players::connect(cluster, &link, url)?, Browser::connect(cluster, &link, url)?);
        Ok(Self { programs, browser, _link: link })
    }

    pub(crate) fn finish(self, least_moves: usize) -> Result<()> {
        ensure!(
            self.browser.moves()? >= least_moves,
            "the browser's connection has moved too seldom"
        );
        self.programs.finish(least_moves)
    }
}

fn holder(cluster: &Cluster) -> Result<String> {
    cluster.front()?.holder.context("the front has no holder")
}

fn subjects_at(cluster: &Cluster, node: &str) -> Result<Vec<String>> {
    let Reply::Connections(list) =
        cluster.command(node, Command::Connections(Default::default()))??
    else {
        anyhow::bail!("{node} doesn't list its connections")
    };
    Ok(list.connections.into_iter().map(|it| it.subject).collect())
}

/// Upgrades the socket to a WebSocket, and returns what the node takes for its client's address.
fn address_seen(cluster: &Cluster, socket: TcpStream) -> Result<String> {
    let (url, tls) =
        (cluster.url(socket.peer_addr()?), raw::trusting(cluster).with_no_client_auth());
    let (_, answer) = tungstenite::client_tls_with_config(
        url,
        socket,
        None,
        Some(Connector::Rustls(Arc::new(tls))),
    )?;
    Ok(answer.headers()["decant-client-address"].to_str()?.into())
}

fn run_doctor(cluster: &Cluster) -> Result<()> {
    let (admin, keys) = (cluster.admin_address("n4"), cluster.credentials_dir());
    shell(&format!("{DECANT} --admin {admin} --credentials {} doctor >&2", keys.display()))
        .map(drop)
}

fn wait_for_complaint(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(|| {
        let all = Vec::from_iter(
            cluster.statuses().into_iter().flat_map(|it| [it.problems, it.warnings].concat()),
        );
        check!(all.iter().any(|it| it.contains(words)), "no node says {words:?}: {all:?}")
    })
}

#[test]
fn stock_clients_keep_their_connections_while_every_node_and_forwarder_is_replaced() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (clients, crowd) =
        (StockClients::connect(&cluster)?, Crowd::plain(&cluster, &cluster.doors(), 60)?);
    for node in cluster.running() {
        cluster.add(1)?;
        cluster.wait_settled()?;
        cluster.drain(&node)?;
        cluster.switch_off(&node, Disk::Empty)?;
    }
    while cluster.front()?.forwarders.iter().any(|name| ["f1", "f2"].contains(&name.as_str())) {
        cluster.take_forwarder(&holder(&cluster)?)?.retire()?;
        cluster.add_forwarder(&[])?;
        cluster.wait_settled()?;
    }
    assert_eq!(cluster.problems()?, [""; 0]);
    crowd.finish_undisturbed()?;
    clients.finish(1)
}

#[test]
fn a_forwarder_that_loses_power_breaks_no_connection() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (clients, crowd) =
        (StockClients::connect(&cluster)?, Crowd::plain(&cluster, &cluster.doors(), 60)?);
    drop(cluster.take_forwarder(&holder(&cluster)?)?);
    crowd.finish_undisturbed()?;
    clients.finish(0)
}

#[test]
fn a_node_that_loses_power_breaks_only_its_own_connections() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let mut clients = StockClients::connect(&cluster)?;
    let nodes = cluster.running().into_iter().map(|node| Ok((subjects_at(&cluster, &node)?, node)));
    let nodes = nodes.collect::<Result<Vec<_>>>()?.into_iter();
    let (lost, node) = nodes
        .filter(|it| !it.0.contains(&"browser".into()))
        .min_by_key(|it| it.0.len())
        .context("no node")?;
    clients.programs.dismiss(&lost);
    let libraries = Crowd::start(&cluster)?;
    cluster.switch_off(&node, Disk::Empty)?;
    cluster.wait_settled()?;
    (0..40).try_for_each(|number| {
        log_in(&cluster, &cluster.doors()[0], &format!("late-{number}")).map(drop)
    })?;
    libraries.finish()?;
    clients.finish(0)
}

#[test]
fn players_and_a_door_that_has_begun_to_move_need_no_directory() -> Result<()> {
    let plan =
        Plan { directory: DirectoryKind::Etcd, ..plan("") }.with(&["protocol.hold_points=true"]);
    let Some(cluster) = start(plan)? else { return Ok(()) };
    let (clients, crowd) =
        (StockClients::connect(&cluster)?, Crowd::plain(&cluster, &cluster.doors(), 60)?);
    cluster.arm(Phase::Sockets)?;
    cluster.command("n1", Command::Drain)??;
    cluster.park(Phase::Sockets, PATIENCE)?;
    cluster.directory().kill_all()?;
    cluster.unpark()?;
    eventually(|| {
        let moves = cluster.status("n1")?.moves;
        check!(
            moves.iter().any(|it| it.step.ends_with("443 settling")),
            "no door has left: {moves:?}"
        )
    })?;
    (0..40).try_for_each(|number| {
        log_in(&cluster, &cluster.doors()[0], &format!("late-{number}")).map(drop)
    })?;
    cluster.directory().start_all()?;
    eventually(|| check!(cluster.status("n1")?.drain.is_some_and(|it| it.safe), "n1 isn't safe"))?;
    cluster.switch_off("n1", Disk::Empty)?;
    crowd.finish_undisturbed()?;
    clients.finish(0)
}

#[test]
fn forwarders_on_one_segment_pass_the_address_on_by_arp() -> Result<()> {
    let Some(cluster) = start(Plan { forwarders: 0, ..plan("") })? else { return Ok(()) };
    wait_for_complaint(&cluster, "no forwarder holds the front")?;
    (0..3).try_for_each(|_| cluster.add_forwarder_on_the_segment().map(drop))?;
    cluster.wait_settled()?;
    let crowd = Crowd::plain(&cluster, &cluster.doors(), 40)?;
    cluster.take_forwarder(&holder(&cluster)?)?.retire()?;
    cluster.wait_settled()?;
    drop(cluster.take_forwarder(&holder(&cluster)?)?);
    crowd.finish_undisturbed()
}

#[test]
fn a_node_sees_the_clients_own_address_through_a_strict_firewall() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let changes = [("= 443", "= 7443"), ("10.0.1.0/24", "10.76.0.0/14")];
    let rules = adapt("front/nftables.conf", &changes, folder.path())?;
    let strict = "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter";
    let Some(cluster) = start(plan(&format!("nft -f {rules}; {strict}")))? else { return Ok(()) };
    let forwarder = cluster.take_forwarder(&holder(&cluster)?)?;
    forwarder.network.inside(|| shell(&format!("nft -f {rules}; {strict}")))?;
    let clients = StockClients::connect(&cluster)?;
    cluster.drain("n1")?;
    let socket = raw::dial(&cluster.doors()[0]);
    assert_eq!(
        format!("{}; from=socket", socket.local_addr()?.ip()),
        address_seen(&cluster, socket)?
    );
    run_doctor(&cluster)?;
    forwarder.retire()?;
    clients.finish(0)
}

#[test]
fn the_tunnel_takes_packets_only_from_members() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (forwarder, node) = (cluster.take_forwarder("f1")?, cluster.network_of("n1")?);
    // VXLAN-GPE's header, and an empty IP packet that is longer than all of a probe's packets.
    let mut packet = vec![0x0c, 0, 0, 1, 0, 0, 1, 0, 0x45];
    packet.resize(1200, 0);
    let is_taken = |from: &Namespace, to: &Namespace, address: &str| -> Result<bool> {
        let bytes = || {
            Ok(shell("awk '/decant7401/ { print $2 }' /proc/thread-self/net/dev")?
                .trim()
                .parse::<u64>()?)
        };
        let before = to.inside(bytes)?;
        from.inside(|| Ok(UdpSocket::bind("0.0.0.0:0")?.send_to(&packet, (address, 7401))?))?;
        thread::sleep(Duration::from_millis(200));
        Ok(to.inside(bytes)? > before + 1000)
    };
    let (stranger, at_node) = (Namespace::current()?, cluster.admin_address("n1").ip().to_string());
    assert!(
        is_taken(&forwarder.network, &node, &at_node)?
            && is_taken(&node, &forwarder.network, "10.78.1.2")?
    );
    assert!(
        !is_taken(&stranger, &node, &at_node)?
            && !is_taken(&stranger, &forwarder.network, "10.78.1.2")?
    );
    Ok(())
}

#[test]
fn every_machine_restores_what_is_deleted_of_its_tunnel_and_says_so() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let mut player = log_in(&cluster, &cluster.doors()[0], "player")?;
    ensure!(
        cluster.statuses().iter().flat_map(|it| &it.warnings).all(|it| !it.contains("restored")),
        "it warns already"
    );
    let forwarder = cluster.take_forwarder(&holder(&cluster)?)?;
    let damages = [
        ("ip", "rule del pref 101\n"),
        ("ip", "route flush table 57036\n"),
        ("ip", "link set decant7401 down\n"),
        ("ip", "link del decant7401\n"),
        ("nft", "flush ruleset\n"),
    ];
    for ((tool, damage), count) in damages.into_iter().zip(1..) {
        cluster
            .running()
            .iter()
            .try_for_each(|node| cluster.network_of(node)?.run(tool, damage))?;
        forwarder.network.run(tool, damage)?;
        assert_eq!(player.ask("add")?, count, "after {damage}");
        thread::sleep(Duration::from_secs(2));
    }
    wait_for_complaint(
        &cluster,
        &format!("the forwarder {}: another program deleted", forwarder.name),
    )
}

/// The tunnel itself is open, or the target would give its doors away.
#[test]
fn a_drain_is_not_safe_while_a_firewall_blocks_the_doors_of_a_target() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let rules = "table ip closed { chain input { type filter hook input priority 0; ip daddr 198.18.0.16-198.18.15.255 drop; }; }";
    cluster.network_of("n2")?.run("nft", rules)?;
    cluster.command("n1", Command::Drain)??;
    wait_for_complaint(&cluster, "can't connect to it there")?;
    ensure!(cluster.status("n1")?.drain.is_some_and(|drain| !drain.safe), "the drain is safe");
    cluster.network_of("n2")?.run("nft", "delete table ip closed")?;
    cluster.drain("n1").map(drop)
}

#[test]
fn a_forwarder_stays_and_says_why_while_the_network_pins_clients_to_it() -> Result<()> {
    let Some(cluster) = start(Plan { forwarders: 1, ..plan("") })? else { return Ok(()) };
    let crowd = Crowd::plain(&cluster, &cluster.doors(), 20)?;
    cluster.add_forwarder(&["front.hook=['true']"])?;
    let mut old = cluster.take_forwarder("f1")?;
    old.tell_to_stop()?;
    wait_for_complaint(&cluster, "the network still sends")?;
    thread::sleep(Duration::from_secs(4));
    ensure!(old.exit_status().is_none(), "it has left");
    crowd.finish_undisturbed()
}

#[test]
fn a_node_or_forwarder_with_other_doors_is_refused() -> Result<()> {
    let Some(mut cluster) = start(plan(""))? else { return Ok(()) };
    cluster.change_settings(&["front.doors=17"]);
    for name in [cluster.add_forwarder(&[])?, cluster.add(1)?.remove(0)] {
        eventually(|| {
            check!(
                cluster.log(&name).contains("give all the same [front] table"),
                "{}",
                cluster.log(&name)
            )
        })?;
    }
    Ok(())
}

#[test]
fn a_frozen_holder_is_replaced_and_joins_again_when_it_wakes() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (crowd, frozen) = (
        Crowd::plain(&cluster, &cluster.doors(), 40)?,
        cluster.take_forwarder(&holder(&cluster)?)?,
    );
    frozen.set_paused(true)?;
    cluster.drain("n1")?;
    cluster.switch_off("n1", Disk::Empty)?;
    cluster.wait_settled()?;
    frozen.set_paused(false)?;
    eventually(|| {
        check!(cluster.front()?.forwarders.contains(&frozen.name), "it hasn't joined again")
    })?;
    cluster.take_forwarder(&holder(&cluster)?)?.retire()?;
    crowd.finish_undisturbed()
}

#[test]
fn connections_outlast_a_time_without_any_forwarder() -> Result<()> {
    let Some(cluster) = start(Plan { forwarders: 0, ..plan("") })? else { return Ok(()) };
    let name = cluster.add_forwarder(&["stop_within_ms=1000"])?;
    cluster.wait_settled()?;
    let (crowd, mut last) =
        (Crowd::plain(&cluster, &cluster.doors(), 40)?, cluster.take_forwarder(&name)?);
    last.tell_to_stop()?;
    assert_eq!(eventually(|| last.exit_status().context("it doesn't exit"))?.code(), Some(7));
    ensure!(
        cluster.log(&name).contains("before it was done: no other forwarder"),
        "{}",
        cluster.log(&name)
    );
    cluster.drain("n1")?;
    cluster.add_forwarder(&[])?;
    crowd.finish_undisturbed()
}

#[test]
fn behind_haproxy_clients_keep_their_connections_and_their_addresses() -> Result<()> {
    let url = "wss://10.77.0.16:7443/";
    let proxy = [
        &format!("balancer.url={url}"),
        "balancer.trusted=['10.77.0.17']",
        "balancer.proxy_protocol=true",
    ];
    let Some(cluster) = start(plan("").with(&proxy))? else { return Ok(()) };
    let target = format!("{} source 10.77.0.17", cluster.door_addresses()[0]);
    let changes = [
        ("maxconn 100000", "maxconn 500"),
        ("bind :443", "bind 10.77.0.16:7443"),
        ("10.0.9.1:443", &target),
    ];
    let folder = tempfile::tempdir()?;
    let mut haproxy = tethered("/usr/sbin/haproxy");
    haproxy.arg("-f").arg(adapt("haproxy/front.cfg", &changes, folder.path())?);
    let _haproxy = cluster.spawn(haproxy)?;
    eventually(|| Ok(TcpStream::connect("10.77.0.16:7443")?))?;
    run_doctor(&cluster)?;

    let (clients, crowd) =
        (StockClients::connect_to(&cluster, url)?, Crowd::plain(&cluster, &[url], 40)?);
    // HAProxy names these clients at once, and a quarter of them move before they send a byte.
    let idle = Vec::from_iter((0..40).map(|_| raw::dial(url)));
    cluster.drain("n1")?;
    cluster.switch_off("n1", Disk::Empty)?;
    for socket in idle {
        assert_eq!(
            format!("{}; from=proxy", socket.local_addr()?.ip()),
            address_seen(&cluster, socket)?
        );
    }
    cluster.take_forwarder(&holder(&cluster)?)?.retire()?;
    crowd.finish_undisturbed()?;
    clients.finish(0)
}

#[test]
fn a_forwarder_says_whether_it_is_ready_and_whether_it_has_the_address() -> Result<()> {
    let plan = Plan { directory: DirectoryKind::Embedded, forwarders: 1, ..plan("") };
    let Some(cluster) = start(plan)? else { return Ok(()) };
    let forwarder = cluster.take_forwarder("f1")?;
    let expect = |path: &str, words: &str| {
        eventually(|| {
            let mut socket =
                forwarder.network.inside(|| Ok(TcpStream::connect(forwarder.health)?))?;
            write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
            let answer = io::read_to_string(socket)?;
            check!(answer.contains(words), "{path} lacks {words:?}: {answer}")
        })
    };
    expect("/readyz", "200 OK")?;
    expect("/metrics", "decant_forwarder_holder 1\n")?;
    expect("/metrics", "decant_forwarder_nodes 4\n")?;
    // It is the last, so it stays.
    forwarder.tell_to_stop()?;
    expect("/readyz", "503 Service")?;
    expect("/healthz", "200 OK")
}
