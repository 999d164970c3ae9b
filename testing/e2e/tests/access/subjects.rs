//! What one subject may use of a node. Other subjects, at the same address, are not affected.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use decant_harness::{eventually, raw::RawClient};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame, Failure};

use crate::{is_counted, is_refused, log_in, player_token, start};

fn join(client: &mut RawClient, channel: u32, actor: &str) -> Result<(), Failure> {
    let actor = actor.parse().unwrap();
    client.send(&ClientFrame::Join {
        channel: Channel(channel),
        actor,
        subscribe: true,
        repeat: None,
        stamp: None,
    });
    client.wait_for(|frame| matches!(frame, DoorFrame::Joined { .. }).then_some(()))
}

#[test]
fn a_subject_has_only_so_many_connections_and_logins() -> Result<()> {
    let cluster = start(1, &["limits.backend.connections=20"])?;
    for (subject, is_backend, most) in [("eve", false, 16), ("shop", true, 20)] {
        let token = cluster.token(subject, &["*"], is_backend);
        let open: Result<Vec<_>, _> = (0..most).map(|_| log_in(&cluster, "n1", &token)).collect();
        let mut open = open?;
        is_refused(log_in(&cluster, "n1", &token), Code::Limited, &format!("{most} connections"))?;
        log_in(&cluster, "n1", &player_token(&cluster, "ada"))?;
        open.pop();
        eventually(|| Ok(log_in(&cluster, "n1", &token)?))?;
    }
    is_counted(&cluster, "connections")?;

    let token = player_token(&cluster, "restless");
    let mut restless = log_in(&cluster, "n1", &token)?;
    (0..500).for_each(|_| restless.send(&ClientFrame::Renew { token: token.clone() }));
    is_counted(&cluster, "logins")
}

#[test]
fn sessions_that_a_subject_drops_count_until_it_resumes_them_or_they_expire() -> Result<()> {
    let settings = ["limits.player.sessions=3", "protocol.session_timeout_ms=5000"];
    let cluster = start(1, &settings)?;
    let lobby = "counter/lobby";
    let mut first = RawClient::resumable(&cluster, "eve", 1)?;
    let binding = first.join(lobby)?;
    join(&mut first, 2, lobby)?;
    drop(first);
    let mut other = log_in(&cluster, "n1", &player_token(&cluster, "eve"))?;
    join(&mut other, 1, lobby)?;
    is_refused(join(&mut other, 2, lobby), Code::Limited, "3 sessions")?;

    let mut resumed = RawClient::resumable(&cluster, "eve", 2)?;
    resumed.resume(&lobby.parse()?, binding);
    ensure!(resumed.ask("add")? == 1, "a resume is never refused");
    log_in(&cluster, "n1", &player_token(&cluster, "ada"))?.join(lobby)?;
    is_counted(&cluster, "sessions")?;
    let mut channels = 3..;
    eventually(|| Ok(join(&mut other, channels.next().unwrap(), lobby)?))
}

#[test]
fn sessions_that_are_left_just_before_their_connection_ends_do_not_count() -> Result<()> {
    let cluster = start(3, &["limits.player.sessions=8"])?;
    let (token, mut channels) = (player_token(&cluster, "ada"), 1..);
    for load in 0..4 {
        let (mut page, mut joined) = (RawClient::stranger(&cluster, "n1"), Vec::new());
        page.hello(&token, Some(&format!("page-{load}")))?;
        while joined.len() < 8 {
            joined.push(eventually(|| {
                let channel = channels.next().unwrap();
                Ok(join(&mut page, channel, &format!("counter/{channel}")).map(|()| channel)?)
            })?);
        }
        joined.into_iter().for_each(|it| page.send(&ClientFrame::Leave { channel: Channel(it) }));
    }
    Ok(())
}

#[test]
fn a_subject_that_sends_too_fast_is_slowed_on_all_its_connections_and_loses_nothing() -> Result<()>
{
    let cluster = start(1, &["limits.player.bytes_per_second=100000"])?;
    let send_500_kb = |token: &str, actor| -> Result<Duration> {
        let began = Instant::now();
        let mut clients = [log_in(&cluster, "n1", token)?, log_in(&cluster, "n1", token)?];
        clients.iter_mut().try_for_each(|client| client.join(actor).map(drop))?;
        for count in 1..=50 {
            let client = &mut clients[count % 2];
            client.post(None, "add", "x".repeat(10_000));
            ensure!(client.answer()? == count as u64);
        }
        Ok(began.elapsed())
    };
    send_500_kb(&cluster.token("shop", &["*"], true), "counter/1")?;
    ensure!(cluster.refusals("n1", "bytes")? == 0, "a backend has a limit of its own");
    // Two seconds' worth is free, and so is the last message of each connection.
    let took = send_500_kb(&player_token(&cluster, "eve"), "counter/2")?;
    ensure!(took > Duration::from_millis(2700), "it took only {took:?}");
    is_counted(&cluster, "bytes")
}

#[test]
fn the_pings_of_websocket_count_against_a_subjects_rate() -> Result<()> {
    let cluster = start(1, &["limits.player.bytes_per_second=100000"])?;
    let mut client = log_in(&cluster, "n1", &player_token(&cluster, "eve"))?;
    client.join("counter/1")?;
    (0..5000)
        .try_for_each(|_| client.socket.send(tungstenite::Message::Ping(Default::default())))?;
    client.post(None, "add", ());
    ensure!(client.answer()? == 1);
    is_counted(&cluster, "bytes")
}

#[test]
fn a_subject_creates_only_so_many_actors_on_a_node_through_whichever_gateway() -> Result<()> {
    let cluster = start(3, &["limits.player.new_actors_per_hour=4", "protocol.rebalance=false"])?;
    let actors: Vec<_> = (0..200).map(|key| format!("counter/{key}").parse().unwrap()).collect();
    let places = cluster.locate(&actors)?;
    let owner = &places[0].node;
    let on_one_node = places.iter().filter(|place| place.node == *owner);
    let actors: Vec<_> = on_one_node.map(|place| place.actor.to_string()).collect();
    let visit = |token: &str, index: usize| {
        log_in(&cluster, &format!("n{}", index % 3 + 1), token)?.join(&actors[index])
    };

    let eve = player_token(&cluster, "eve");
    (0..4).try_for_each(|index| visit(&eve, index).map(drop))?;
    is_refused(visit(&eve, 4), Code::Limited, "4 actors an hour")?;
    visit(&player_token(&cluster, "ada"), 4)?;
    visit(&eve, 4)?;
    let shop = cluster.token("shop", &["*"], true);
    (5..15).try_for_each(|index| visit(&shop, index).map(drop))?;
    ensure!(cluster.refusals(owner, "new_actors")? == 1);
    Ok(())
}
