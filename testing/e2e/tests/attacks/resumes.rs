//! A player resumes with numbers that are false, or resumes sessions that never existed.

use std::{thread, time::Duration};

use anyhow::Result;
use decant_e2e::{
    pitch::{Kick, Referee},
    troublemaker::Read,
};
use decant_harness::{
    check,
    cluster::Cluster,
    raw::{CHANNEL, RawClient},
};
use decant_wire::{Address, Binding, Channel, ClientFrame, Code};
use tungstenite::stream::MaybeTlsStream;

use crate::{
    siege::{Siege, TARGET, expect_growth},
    support::{
        actors_on, attempt, come_back, frame, is_refused, log_in, send_all, start, token_for,
    },
};

/// Ten accounts each `prepare` a session and the numbers of its resume, and go away. After what happens
/// `meanwhile`, they send more on it than their node has room for. They read nothing.
fn leave_messages_behind(
    prepare: impl Fn(&mut RawClient, &str) -> Result<ClientFrame>,
    meanwhile: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let cluster = start(&["limits.player.bytes_per_second=100000000"])?;
    let mut sessions = Vec::new();
    for name in (0..10).map(|number| format!("mallory-{number}")) {
        let mut first = RawClient::stranger(&cluster, TARGET);
        first.hello(&token_for(&cluster, &name, 600), Some(&name))?;
        sessions.push((prepare(&mut first, &name)?, name));
    }
    meanwhile(&cluster)?;
    let siege = Siege::begin(&cluster)?;
    let (large, mut held) = (Read(Some("x".repeat(900_000))), Vec::new());
    for (resume, name) in sessions {
        let mut client = come_back(&cluster, TARGET, &token_for(&cluster, &name, 600), &name)?;
        let MaybeTlsStream::Rustls(stream) = client.socket.get_mut() else { unreachable!() };
        stream.sock.set_write_timeout(Some(Duration::from_secs(1)))?;
        send_all(&mut client, [resume]);
        let _ = (0..3).all(|_| send_all(&mut client, [frame(1, false, &large)]));
        held.push(client);
    }
    thread::sleep(Duration::from_secs(1));

    let mut ann = log_in(&cluster, TARGET, &token_for(&cluster, "ann", 600))?;
    ann.join("counter/ann")?;
    let answer = attempt(|| ann.call(&Read(Some("x".repeat(30_000)))));
    check!(answer.is_some(), "a message of 30 KB got no answer")?;
    // This one is too large for a shortcut, so it shows that the pool has room.
    let answer = attempt(|| ann.call(&Read(Some("x".repeat(200_000)))));
    check!(answer.is_some(), "a message of 200 KB got no answer")?;
    drop((ann, held));
    siege.end()
}

/// The actor drops messages whose numbers it doesn't expect, so they are never acknowledged.
#[test]
fn a_resume_with_a_false_ack_keeps_nobody_from_sending_a_large_message() -> Result<()> {
    leave_messages_behind(
        |client, name| {
            let actor = format!("counter/{name}");
            let (binding, actor) = (client.join(&actor)?, actor.parse()?);
            Ok(ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 9, received: 0 })
        },
        |_| Ok(()),
    )
}

/// The close comes behind a delivery that the actor has forgotten.
#[test]
fn a_resume_that_denies_what_it_confirmed_keeps_nobody_from_sending_a_large_message() -> Result<()>
{
    leave_messages_behind(
        |client, name| {
            let actor = format!("pitch/{name}");
            let (binding, actor) = (client.join(&actor)?, actor.parse()?);
            client.call(&Referee::Count)?;
            let mut end = frame(1, false, &Referee::End);
            let ClientFrame::Send { received, .. } = &mut end else { unreachable!() };
            *received = 1;
            client.send(&end);
            client.failure();
            Ok(ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 2, received: 0 })
        },
        |_| Ok(()),
    )
}

/// Every number is true, but the close comes behind more than the client may be sent.
#[test]
fn a_client_that_never_reads_up_to_its_close_keeps_nobody_from_sending_a_large_message()
-> Result<()> {
    let subscribe = |client: &mut RawClient, _: &str| {
        let actor = "pitch/1".parse()?;
        let binding = client.subscribe(&actor)?;
        Ok(ClientFrame::Resume { channel: CHANNEL, actor, binding, ack: 0, received: 0 })
    };
    leave_messages_behind(subscribe, |cluster| {
        let mut referee = log_in(cluster, "n1", &cluster.token("referee", &["*"], true))?;
        referee.join("pitch/1")?;
        for key in 0..30 {
            referee.call(&Kick { key: key.to_string(), bytes: 200_000 })?;
        }
        referee.call(&Referee::End)?;
        Ok(())
    })
}

/// The 60 MB are within every limit, but take their owner over twice as much memory.
#[test]
fn known_issue_what_is_kept_for_ten_absent_players_fills_no_node() -> Result<()> {
    let cluster = start(&[])?;
    let siege = Siege::begin(&cluster)?;
    for (number, actor) in actors_on(&cluster, TARGET, "pitch", 10)?.iter().enumerate() {
        let mut mallory = RawClient::stranger(&cluster, TARGET);
        mallory.hello(&token_for(&cluster, &format!("mallory-{number}"), 600), Some("phone"))?;
        mallory.subscribe(&actor.parse()?)?;
        drop(mallory);
        let mut referee = log_in(&cluster, "n1", &cluster.token("referee", &["*"], true))?;
        referee.join(actor)?;
        for key in 0..30 {
            referee.call(&Kick { key: key.to_string(), bytes: 200_000 })?;
        }
    }
    expect_growth(siege.end());
    Ok(())
}

/// What counts against a subject is what its node remembers.
#[test]
fn resumes_that_were_made_up_are_not_remembered() -> Result<()> {
    let cluster = start(&[])?;
    let (token, actor) = (token_for(&cluster, "mallory", 600), "lobby/nowhere".parse::<Address>()?);
    for name in 0..10 {
        let mut client = come_back(&cluster, TARGET, &token, &name.to_string())?;
        let resumes = (0..64).map(|channel| {
            let (channel, actor) = (Channel(channel), actor.clone());
            ClientFrame::Resume { channel, actor, binding: Binding(1), ack: 0, received: 0 }
        });
        // A channel that is open already ends the connection, before any actor can answer.
        send_all(&mut client, resumes.clone().chain(resumes.take(1)));
        is_refused(client.wait_for(|_| None::<()>), Code::Malformed, "open already")?;
    }
    log_in(&cluster, TARGET, &token)?.join("counter/1")?;
    Ok(())
}
