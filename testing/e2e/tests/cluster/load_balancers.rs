//! Behind a real HAProxy, which takes up to 6 s to notice a drain. Meanwhile it sends nearly every
//! new connection to the draining node, since that has the fewest.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use decant_core::api::operator::Command;
use decant_harness::{
    cluster::{Cluster, Cut, Disk, NetworkKind, Plan},
    crowd::Crowd,
    eventually,
    raw::{self, RawClient},
    say_skipped,
    stage::Stage,
};
use decant_wire::Code;
use tungstenite::{Connector, client::IntoClientRequest, protocol::frame::coding::CloseCode};

use crate::support::plan;

/// Does `work` while plain clients log in and out all the time. They never try twice, so a single
/// login that fails is an error.
fn while_players_log_in(cluster: &Cluster, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_done = AtomicBool::new(false);
    let log_in = |number| {
        let mut client = RawClient::stranger_at(cluster, &cluster.doors()[0]);
        client.hello(&cluster.token(&format!("visitor-{number}"), &["*"], false), None)?;
        client.join("ledger/lobby").map(drop)
    };
    thread::scope(|scope| {
        let logins = scope.spawn(|| {
            (0..).take_while(|_| !is_done.load(Relaxed)).try_for_each(|number| {
                thread::sleep(Duration::from_millis(30));
                log_in(number)
            })
        });
        let outcome = work();
        // A balancer that still counted on the node would show in the logins that follow.
        thread::sleep(Duration::from_secs(1));
        is_done.store(true, Relaxed);
        logins.join().ok().context("a login found no node")?.context("a login was refused")?;
        outcome
    })
}

/// The address that the node takes for that of a client who claims another.
fn address_seen(cluster: &Cluster) -> Result<(String, String)> {
    let url = &cluster.doors()[0];
    let mut request = url.into_client_request()?;
    request.headers_mut().insert("x-forwarded-for", "203.0.113.9".parse()?);
    let (socket, tls) = (raw::dial(url), raw::trusting(cluster).with_no_client_auth());
    let own = socket.local_addr()?.ip();
    let tls = Some(Connector::Rustls(Arc::new(tls)));
    let (_, answer) = tungstenite::client_tls_with_config(request, socket, None, tls)?;
    let seen = answer.headers().get("decant-client-address").context("no address")?;
    Ok((seen.to_str()?.into(), format!("{own}; from=proxy")))
}

#[test]
fn with_tls_passed_through_sigterm_hands_every_client_over_and_fails_no_login() -> Result<()> {
    let stage = Stage::start(Plan { network: NetworkKind::HaproxyPassthrough, ..plan(4, &[]) })?;
    let (seen, own) = address_seen(&stage)?;
    assert_eq!(seen, own);
    let crowd = Crowd::start(&stage)?;
    ensure!(stage.status("n2")?.connections > 0, "the balancer sent n2 nobody");
    while_players_log_in(&stage, || {
        ensure!(stage.terminate("n2")?.success(), "n2 didn't exit in good order");
        stage.switch_off("n2", Disk::Empty)
    })?;
    crowd.finish_undisturbed()
}

/// Handovers begin at once here, while the balancer still prefers the node that they should leave.
#[test]
fn health_checks_that_are_slower_than_the_nodes_were_told_hold_no_drain_and_fail_no_login()
-> Result<()> {
    let plan = plan(4, &["balancer.notice_ms=0"]);
    let stage = Stage::start(Plan { network: NetworkKind::Haproxy, ..plan })?;
    let (seen, own) = address_seen(&stage)?;
    assert_eq!(seen, own);
    let crowd = Crowd::start(&stage)?;
    while_players_log_in(&stage, || {
        let drain = stage.drain("n2")?;
        ensure!(drain.connections_at_start > 0 && drain.connections_cut == 0, "{drain:?}");
        stage.switch_off("n2", Disk::Empty)
    })?;
    crowd.finish_undisturbed()
}

#[test]
fn clients_find_their_way_past_a_node_that_is_cut_off_or_dies_while_it_drains() -> Result<()> {
    let stage = Stage::start(Plan { network: NetworkKind::Haproxy, ..plan(5, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    stage.command("n1", Command::Drain)??;
    stage.switch_off("n1", Disk::Kept)?;
    stage.restart("n1")?;
    stage.wait_settled()?;
    if stage.cut("n3", Cut::Peers, false).is_ok() {
        // The balancer still reaches it, so the node itself has to fail its health check.
        eventually(|| check!(!stage.status("n3").is_ok_and(|it| it.ready), "n3 is still ready"))?;
        eventually(|| check!(stage.status("n3")?.connections == 0, "n3 still has clients"))?;
    } else {
        say_skipped("only root can cut a node off");
    }
    crowd.finish().map(drop)
}

#[test]
fn clients_that_will_not_leave_are_cut_with_1012_just_before_the_deadline_and_named() -> Result<()>
{
    let stage = Stage::start(Plan { network: NetworkKind::NoDoors, ..plan(4, &[]) })?;
    let crowd = Crowd::start(&stage)?;
    let plain = RawClient::joined(&stage, "n1", "ledger/lobby");
    let mut deaf = RawClient::stranger(&stage, "n1");
    deaf.hello(&stage.token("deaf", &["*"], false), Some("it could resume, and never does"))?;

    // They read, and so answer pings: neither has vanished.
    let readers = [plain, deaf]
        .map(|mut client| thread::spawn(move || (client.failure().code, client.read_close())));
    stage.command("n1", Command::DrainWithin { ms: 10_000 })??;
    let mut drain = stage.drain("n1")?;
    drain.subjects_cut.sort();
    assert_eq!(drain.subjects_cut, ["deaf", "player"], "{drain:?}");
    assert!((8000..=10_000).contains(&drain.elapsed_ms), "{drain:?}");
    assert_eq!(stage.status("n1")?.counters.connections_cut, 2);
    for reader in readers {
        assert_eq!(reader.join().ok(), Some((Code::Unavailable, CloseCode::Restart)));
    }
    crowd.finish_undisturbed()
}

#[test]
fn sigterm_has_a_deadline_that_neither_a_slow_balancer_nor_a_vanished_client_outlasts() -> Result<()>
{
    let plan = plan(4, &["stop_within_ms=15000", "balancer.notice_ms=60000"]);
    let stage = Stage::start(Plan { network: NetworkKind::HaproxyPassthrough, ..plan })?;
    let crowd = Crowd::start(&stage)?;
    // The balancer takes the nodes in turn.
    let log_in = |number| {
        let mut client = RawClient::stranger_at(&stage, &stage.doors()[0]);
        client.hello(&stage.token(&format!("gone-{number}"), &["*"], false), None).map(|()| client)
    };
    let _vanished: Vec<_> = (0..4).map(log_in).collect::<Result<_, _>>()?;
    let signalled = Instant::now();
    ensure!(stage.terminate("n2")?.success(), "n2 didn't exit in good order");
    ensure!(signalled.elapsed() < Duration::from_secs(15), "it took {:?}", signalled.elapsed());
    let log = stage.log("n2");
    ensure!(log.contains("clients that had fallen silent"), "{log}");
    crowd.finish_undisturbed()
}
