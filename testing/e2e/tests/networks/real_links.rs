//! Players on real links, in front of nodes that have the firewalls of `deploy/firewall`.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use decant_core::api::operator::Command;
use decant_e2e::puppet::Order;
use decant_harness::{check, eventually, raw::RawClient};

use crate::{
    DOORS, adapt,
    link::{Link, Quality},
    log_in, owner_of, plan,
    players::Players,
    restart_owner, start,
};

/// With four nodes, this many moves bring a connection back to a machine that has seen it before.
const MOVES: usize = 4;

fn stock_clients_survive_drains(firewall: &str) -> Result<()> {
    let Some(cluster) = start(plan(firewall))? else { return Ok(()) };
    let (link, door) = (Link::new(&cluster, Quality::ORDINARY)?, &cluster.doors()[0]);
    let players = Players::connect(&cluster, &link, door)?;
    (0..MOVES).try_for_each(|_| restart_owner(&cluster, door))?;
    players.finish(MOVES)
}

#[test]
fn go_and_openssl_keep_their_connections_on_a_real_link_and_through_nftables() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let changes = [("10.0.8.0/24", DOORS), ("= 443", "= 7443"), ("10.0.1.0/24", "10.77.0.0/17")];
    let rules = adapt("firewall/nftables.conf", &changes, folder.path())?;
    stock_clients_survive_drains(&format!("nft -f {rules}"))
}

#[test]
fn go_and_openssl_keep_their_connections_on_a_real_link_and_through_ufw() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let changes = [("10.0.8.0/24", DOORS), ("port 443", "port 7443")];
    let rules = adapt("firewall/ufw-before.rules", &changes, folder.path())?;
    // Each node has a copy of /etc/ufw that nothing else sees.
    stock_clients_survive_drains(&format!(
        "nft list ruleset | grep -q ufw || unshare --mount sh -ec '
             mount -t tmpfs none /run; cp -a /etc/ufw /run; mount --bind /run/ufw /etc/ufw
             ufw allow proto tcp from 10.77.0.0/17 to any port 7400,7480
             ufw --force enable
             cat {rules} >> /etc/ufw/before.rules
             ufw reload'"
    ))
}

#[test]
fn a_drain_is_not_safe_while_a_firewall_blocks_a_door_and_says_so() -> Result<()> {
    let firewall = "nft 'table ip closed { chain input { type filter hook input priority 0; \
                    iif eth0 tcp dport 7443 drop; }; }'";
    let Some(cluster) = start(plan(firewall))? else { return Ok(()) };
    cluster.command("n1", Command::Drain)??;
    let status = eventually(|| {
        let status = cluster.status("n1")?;
        ensure!(status.problems.iter().any(|it| it.contains("see to the firewalls")), "{status:?}");
        Ok(status)
    })?;
    check!(status.drain.is_some_and(|drain| !drain.safe), "the drain is safe")
}

/// Sixty distant players log in at one door again and again, while it moves.
fn no_login_fails(drains: usize) -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let (link, door) = (Link::new(&cluster, Quality::DISTANT)?, &cluster.doors()[0]);
    let (done, tries, failures) =
        (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
    let visit = |name: &str| -> Result<u64> { Ok(log_in(&cluster, door, name)?.ask("add")?) };
    let keep_visiting = |name: String| {
        link.player.enter().expect("we made this namespace");
        while !done.load(Relaxed) {
            tries.fetch_add(1, Relaxed);
            let visited = catch_unwind(AssertUnwindSafe(|| visit(&name)));
            if let Err(why) = visited.unwrap_or(Err(anyhow!("the connection broke"))) {
                eprintln!("a login failed: {why}");
                failures.fetch_add(1, Relaxed);
            }
        }
    };
    thread::scope(|scope| {
        for number in 0..60 {
            scope.spawn(move || keep_visiting(format!("visitor-{number}")));
            // Otherwise all would be at the same step of their logins.
            thread::sleep(Duration::from_millis(20));
        }
        let drained = (0..drains).try_for_each(|_| restart_owner(&cluster, door));
        done.store(true, Relaxed);
        drained
    })?;
    let (tries, failures) = (tries.into_inner(), failures.into_inner());
    println!("{failures} of {tries} logins failed in {drains} drains");
    check!(failures == 0 && tries > 60, "{failures} of {tries} logins failed")
}

#[test]
fn no_distant_login_fails_because_of_a_drain() -> Result<()> {
    no_login_fails(3)
}

#[test]
#[ignore = "takes minutes; `make networks` runs it"]
fn no_distant_login_fails_in_forty_drains() -> Result<()> {
    no_login_fails(40)
}

#[test]
#[ignore = "compares times; `make networks` runs it"]
fn large_messages_are_as_quick_after_a_move_as_before() -> Result<()> {
    const BYTES: usize = 100_000;
    // A moved connection begins with a small congestion window. Reno does so after any pause, which
    // makes the two comparable.
    let reno = "echo reno > /proc/sys/net/ipv4/tcp_congestion_control";
    let Some(cluster) = start(plan(reno))? else { return Ok(()) };
    let link = Link::new(&cluster, Quality { loss: 0.0, ..Quality::ORDINARY })?;
    let door = &cluster.doors()[0];
    // A window that still grows would make the node work its segments' size out afresh.
    link.player.tune("ipv4/tcp_rmem", "4096 200000 200000")?;
    let (mut sender, mut receiver) = link.player.inside(|| {
        let mut receiver = RawClient::stranger_at(&cluster, door);
        receiver.hello(&cluster.token("receiver", &["puppet/*"], false), None)?;
        receiver.subscribe(&"puppet/loud".parse()?)?;
        Ok((log_in(&cluster, door, "sender")?, receiver))
    })?;
    let time = |transfer: &mut dyn FnMut() -> Result<()>| {
        thread::sleep(Duration::from_secs(3));
        let began = Instant::now();
        transfer().map(|()| began.elapsed())
    };
    let mut measure = || -> Result<[Duration; 2]> {
        let up = time(&mut || {
            sender.post(None, "add", Some("x".repeat(BYTES)));
            Ok(sender.answer().map(drop)?)
        })?;
        Ok([up, time(&mut || Ok(receiver.call(&Order::Shout(BYTES)).map(drop)?))?])
    };
    // The first transfers find the path's MTU.
    measure()?;
    let before = measure()?;
    cluster.drain(&owner_of(&cluster, door)?)?;
    let after = measure()?;
    println!("up and down took {before:.0?} before the move, and {after:.0?} after it");
    check!(after.iter().zip(before).all(|(after, before)| *after < before.mul_f64(1.25)), "slower")
}
