//! Drains, named moves and new nodes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use decant::Actor;
use decant_core::api::operator::{Command, Phase, Refusal, Standing};
use decant_e2e::puppet::{Order, Puppet};
use decant_e2e::troublemaker::{Add, Counter, Gossip};
use decant_harness::cluster::{Cut, Disk};
use decant_harness::raw::RawClient;

use crate::support::{Crowd, Stage, eventually, plan};

fn share_of(stage: &Stage, node: &str) -> Result<(Standing, f64)> {
    let member = stage.overview()?.members.into_iter().find(|member| member.identity.name == node);
    member.map(|member| (member.standing, member.share)).context("it is not a member")
}

#[test]
fn an_actor_goes_a_b_a_c_during_a_drain_with_two_redirects_a_move_at_most() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let ledger = Crowd::ledger(0);
    let mut at = stage.location(&ledger)?;
    let a = at.node.clone();
    let [b, c, drained, ..] = &stage.others(&[&a])[..] else { unreachable!("there are five") };

    let start = Instant::now();
    stage.command(drained, Command::Drain)??;
    for to in [b, &a, c] {
        let next = stage.move_actor(ledger.address(), to, Duration::ZERO)?;
        assert!(next.node == *to && next.generation > at.generation, "{at:?}, then {next:?}");
        at = next;
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(start.elapsed() < Duration::from_secs(10));
    stage.drain(drained)?;
    let mut statuses = vec![stage.status(drained)?];
    stage.switch_off(drained, Disk::Empty)?;
    crowd.finish_undisturbed()?;

    for node in stage.running() {
        statuses.push(stage.status(&node)?);
    }
    let most = statuses.iter().map(|status| status.counters.max_redirects_per_move).max();
    assert!(most <= Some(2), "a message met {most:?} redirects for one move");
    Ok(())
}

#[test]
fn a_cancelled_drain_leaves_the_node_with_its_share() -> Result<()> {
    let stage = Stage::start(plan(4, &["protocol.hold_points=true"]))?;
    let crowd = Crowd::start(&stage)?;
    stage.command("n2", Command::Park(Phase::Prepared))??;
    stage.command("n2", Command::Drain)??;
    eventually(|| stage.status("n2")?.parked.context("no move has begun"))?;
    assert!(stage.status("n2")?.drain.is_some_and(|drain| !drain.safe));

    stage.command("n2", Command::Uncordon)??;
    stage.command("n2", Command::Unpark)??;
    eventually(|| {
        let (standing, share) = share_of(&stage, "n2")?;
        check!(standing == Standing::Active && share > 0.125, "{standing:?} with {share}")
    })?;
    stage.wait_settled()?;
    assert_eq!(stage.status("n2")?.drain, None);
    crowd.finish_undisturbed()
}

#[test]
fn a_draining_node_is_never_a_target() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    let crowd = Crowd::start(&stage)?;
    stage.command("n1", Command::Drain)??;
    stage.drain("n2")?;
    stage.drain("n1")?;

    let actor = Crowd::ledger(0);
    let order = Command::Move { actor: actor.address().clone(), to: "n1".into(), hold_ms: 0 };
    let refusal = stage.command(&stage.location(&actor)?.node, order)?;
    assert!(matches!(refusal, Err(Refusal::BadTarget(_))), "{refusal:?}");
    for node in ["n1", "n2"] {
        let status = stage.status(node)?;
        assert_eq!((status.actors, status.tombstones), (0, 0));
        stage.switch_off(node, Disk::Empty)?;
    }
    crowd.finish_undisturbed()
}

/// Gives n1 this many actors, and every other node the 15 that it may have. Returns their players.
fn fill(stage: &Stage, at_n1: u64) -> Result<Vec<impl Sized>> {
    let mut players = Vec::new();
    for node in stage.running() {
        let count = if node == "n1" { at_n1 } else { 15 };
        let is_there = |puppet: &_| stage.location(puppet).is_ok_and(|at| at.node == node);
        for puppet in (0..1000).map(Puppet::at).filter(is_there).take(count as usize) {
            let player = stage.player(&format!("player-{}", players.len()), &puppet)?;
            player.ask(Order::Count)?;
            players.push(player);
        }
        eventually(|| check!(stage.status(&node)?.actors == count, "{node} is not full"))?;
    }
    Ok(players)
}

/// A node judges the others' room by how full it is itself, so this one may accept the order.
#[test]
fn a_node_with_few_actors_soon_says_that_the_others_have_no_room() -> Result<()> {
    let stage = Stage::start(plan(4, &["max_actors=15"]))?;
    let _players = fill(&stage, 8)?;

    let ordered = Instant::now();
    if let Err(refusal) = stage.command("n1", Command::Drain)? {
        return check!(matches!(refusal, Refusal::NoRoom(_)), "{refusal:?}");
    }
    eventually(|| {
        let drain = stage.status("n1")?.drain;
        let why = drain.as_ref().and_then(|drain| drain.blocked.as_ref());
        check!(why.is_some_and(|why| why.contains("max_actors")), "{drain:?}")
    })?;
    check!(ordered.elapsed() < Duration::from_secs(5), "it took {:?}", ordered.elapsed())
}

#[test]
fn a_drain_is_refused_at_once_if_the_others_have_no_room_for_its_actors() -> Result<()> {
    let stage = Stage::start(plan(4, &["max_actors=15"]))?;
    let _players = fill(&stage, 15)?;

    let refusal = stage.command("n1", Command::Drain)?;
    assert!(matches!(refusal, Err(Refusal::NoRoom(_))), "{refusal:?}");
    assert_eq!(share_of(&stage, "n1")?.0, Standing::Active);
    Ok(())
}

#[test]
fn a_drain_is_refused_at_once_if_too_few_nodes_would_keep_the_logs() -> Result<()> {
    let stage = Stage::start(plan(3, &[]))?;
    let refusal = stage.command("n1", Command::Drain)?;
    assert!(matches!(refusal, Err(Refusal::NoRoom(_))), "{refusal:?}");
    stage.player("ann", &Puppet::at(1))?.ask(Order::Count).map(drop)
}

#[test]
fn nodes_that_join_take_their_share() -> Result<()> {
    let stage = Stage::start(plan(3, &[]))?;
    let crowd = Crowd::start(&stage)?;
    stage.add(3)?;
    eventually(|| {
        for node in stage.running() {
            let (_, share) = share_of(&stage, &node)?;
            ensure!((0.7..1.3).contains(&(share * 6.0)), "{node} has {share} of all actors");
            ensure!(stage.status(&node)?.actors > 0, "{node} has no actor");
        }
        Ok(())
    })?;
    crowd.finish_undisturbed()
}

#[test]
fn a_busy_handler_that_is_not_deterministic_does_not_hang_a_drain() -> Result<()> {
    let stage = Stage::start(plan(4, &[]))?;
    let crowd = Crowd::start(&stage)?;
    let counter = Counter::at("sly");
    let (line, node) = (stage.player("ann", &counter)?, stage.location(&counter)?.node);
    line.ask(Gossip(false))?;
    assert_eq!(line.ask(Add(None))?, 1);

    stage.drain(&node)?;
    stage.switch_off(&node, Disk::Empty)?;
    assert_eq!(line.ask(Add(None))?, 2);
    crowd.finish_undisturbed()
}

#[test]
fn drains_end_while_the_writer_of_a_log_that_they_keep_is_cut_from_the_directory() -> Result<()> {
    let stage = Stage::start(plan(5, &[]))?;
    if stage.skips_without_root() {
        return Ok(());
    }
    let crowd = Crowd::start(&stage)?;
    let writer = stage.location(&Crowd::ledger(0))?.node;
    let replicas = || {
        let member = stage.overview()?.members.into_iter().find(|it| it.identity.name == writer);
        let replicas = member.context("it is not a member")?.replicas;
        anyhow::Ok(replicas.into_iter().filter(|replica| *replica != writer).collect::<Vec<_>>())
    };
    stage.cut(&writer, Cut::Directory, false)?;

    // Soon every other node is new, and the writer has never seen one of them in the directory.
    for node in stage.others(&[&writer]) {
        stage.drain(&node)?;
        stage.switch_off(&node, Disk::Empty)?;
        let new = stage.add(1)?.remove(0);
        eventually(|| check!(stage.status(&new)?.ready, "{new} hasn't joined"))?;
    }
    assert!(replicas()?.iter().all(|replica| stage.running().contains(replica)));
    stage.heal(&writer)?;
    stage.wait_settled()?;
    crowd.finish_undisturbed()
}

#[test]
fn a_node_is_not_safe_while_a_client_is_in_its_handshake_and_then_answers_no_new_one() -> Result<()>
{
    let stage = Stage::start(plan(4, &[]))?;
    let _silent = RawClient::stranger(&stage, "n2");
    let drain = stage.drain("n2")?;
    assert!(drain.elapsed_ms >= 1000, "it didn't wait for the handshake: {drain:?}");

    let url = stage.client_url("n2");
    let late = std::net::TcpStream::connect(url.split('/').nth(2).context("no address")?);
    assert_eq!(late.err().map(|error| error.kind()), Some(std::io::ErrorKind::ConnectionRefused));

    stage.command("n2", Command::Uncordon)??;
    stage.wait_settled()?;
    RawClient::stranger(&stage, "n2");
    Ok(())
}
