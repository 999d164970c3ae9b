//! Accounts with sessions use and abuse their windows and credit, and the library gets on beside them.

use std::{thread, time::Duration};

use anyhow::{Result, ensure};
use decant::Actor;
use decant_e2e::{
    padder::{Pad, Padder},
    troublemaker::Add,
};
use decant_harness::{
    cluster::Cluster,
    raw::{CHANNEL, RawClient},
    stage::Line,
};
use decant_wire::{Channel, ClientFrame, binary, typed};
use tokio::time::timeout;

use crate::{
    buffers::{
        ACCOUNTS, BEYOND_BUFFER, BINARY, LARGE, MEDIUM, keep_busy, masked, push, slow_actor,
    },
    siege::{Siege, TARGET},
    support::{actors_on, allow_many_files, connect, start, token_for},
};

const PATIENCE: Duration = Duration::from_secs(10);

fn mob(
    cluster: &Cluster,
    accounts: usize,
    connections: usize,
    actor: &str,
) -> Result<Vec<RawClient>> {
    allow_many_files();
    let member = |number| {
        let token = token_for(cluster, &format!("mallory-{}", number / connections), 600);
        let mut client = RawClient::stranger(cluster, TARGET);
        client.hello(&token, Some(&format!("session-{number}")))?;
        client.join(actor)?;
        Ok(client)
    };
    (0..accounts * connections).map(member).collect()
}

/// The frames as a library would write them.
fn written(frames: impl IntoIterator<Item = ClientFrame>) -> Vec<u8> {
    let mut messages = Vec::new();
    frames.into_iter().for_each(|frame| binary::queue_client(&frame, &mut messages));
    messages.iter().flat_map(|message| masked(BINARY, message)).collect()
}

fn add(bytes: usize) -> Add {
    Add(Some("x".repeat(bytes)))
}

fn tell(seq: u64, bytes: usize) -> ClientFrame {
    let message = typed::pack(&add(bytes)).unwrap();
    ClientFrame::Send { channel: CHANNEL, seq: Some(seq), received: 0, ask: false, message }
}

fn want(upto: u64, bytes: usize) -> ClientFrame {
    let bytes = typed::pack(&add(bytes)).unwrap().cost() as u32;
    ClientFrame::Want { channel: CHANNEL, upto, bytes }
}

/// The mob sends these frames to an actor that is busy, and stays for a while.
fn flood_a_slow_actor(frames: impl IntoIterator<Item = ClientFrame>) -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let mut mob = mob(&cluster, ACCOUNTS, 1, &actor)?;
    let siege = Siege::begin(&cluster)?;
    keep_busy(&mut accomplice);
    push(&mut mob, &written(frames))?;
    thread::sleep(Duration::from_secs(3));
    drop(mob);
    siege.end()
}

#[test]
fn full_windows_fill_no_node() -> Result<()> {
    flood_a_slow_actor((1..=10).map(|seq| tell(seq, 2700)))
}

#[test]
fn messages_far_beyond_the_window_fill_no_node() -> Result<()> {
    flood_a_slow_actor((1..=100).map(|seq| tell(seq, 3000)))
}

/// Few get their credit before their pieces come.
#[test]
fn large_messages_in_pieces_fill_no_node() -> Result<()> {
    flood_a_slow_actor([want(1, LARGE), tell(1, LARGE)])
}

#[test]
fn pieces_without_an_end_fill_no_node() -> Result<()> {
    let piece = ClientFrame::Piece { last: false, bytes: vec![0; 3990].into() };
    flood_a_slow_actor([want(1, LARGE)].into_iter().chain(vec![piece; 250]))
}

#[test]
fn wants_and_queued_messages_that_never_come_fill_no_node() -> Result<()> {
    flood_a_slow_actor((1..=500).flat_map(|upto| {
        let queued = |channel| ClientFrame::Queued { channel, upto };
        [want(upto, MEDIUM), queued(CHANNEL), queued(Channel(upto as u32))]
    }))
}

/// So many accounts send these frames to a busy actor, on so many connections each. Then a newcomer with
/// the library sends messages of these sizes, each of which must be answered in time.
fn get_past(
    accounts: usize,
    connections: usize,
    frames: &[ClientFrame],
    sizes: &[usize],
) -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let mut mob = mob(&cluster, accounts, connections, &actor)?;
    keep_busy(&mut accomplice);
    for frame in frames {
        push(&mut mob, &written([frame.clone()]))?;
    }
    let ann = connect(&cluster, TARGET, &token_for(&cluster, "ann", 600))?;
    cluster.tasks().block_on(async {
        let counter = ann.join("counter/ann".parse()?).await?;
        for &bytes in sizes {
            let answer = timeout(PATIENCE, counter.ask(&add(bytes))).await;
            ensure!(matches!(answer, Ok(Ok(_))), "a message of {bytes} bytes got {answer:?}");
        }
        Ok(())
    })
}

#[test]
fn ten_accounts_that_leave_credit_unused_hold_up_no_message() -> Result<()> {
    get_past(10, 16, &[want(1, LARGE)], &[MEDIUM, BEYOND_BUFFER, LARGE])
}

#[test]
fn hundreds_of_accounts_that_leave_credit_unused_hold_up_no_smaller_message() -> Result<()> {
    get_past(300, 1, &[want(1, LARGE)], &[MEDIUM, BEYOND_BUFFER])
}

#[test]
fn hundreds_of_accounts_with_a_slow_actor_hold_up_no_smaller_message() -> Result<()> {
    get_past(300, 1, &[want(1, LARGE), tell(1, LARGE)], &[MEDIUM, BEYOND_BUFFER])
}

#[test]
fn ten_large_answers_from_actors_of_one_node_all_arrive() -> Result<()> {
    let cluster = start(&[])?;
    let padders = actors_on(&cluster, TARGET, "padder", 10)?;
    let ann = connect(&cluster, "n1", &token_for(&cluster, "ann", 600))?;
    cluster.tasks().block_on(async {
        let (mut channels, mut answers) = (Vec::new(), Vec::new());
        for padder in &padders {
            channels.push(ann.join(padder.parse()?).await?);
        }
        for bytes in [LARGE, 3 * LARGE] {
            for channel in &channels {
                answers.push((bytes, channel.start_ask(&Pad(bytes as u32)).await?));
            }
        }
        for (bytes, answer) in answers {
            ensure!(timeout(6 * PATIENCE, answer).await??.len() == bytes);
        }
        Ok(())
    })
}

#[test]
fn messages_that_wait_for_a_stuck_actor_hold_up_no_other_channel_or_confirmation() -> Result<()> {
    let cluster = start(&[])?;
    let (actor, mut accomplice) = slow_actor(&cluster)?;
    let ann = connect(&cluster, TARGET, &token_for(&cluster, "ann", 600))?;
    let join = |_| cluster.tasks().block_on(ann.join(actor.parse().unwrap()));
    let stuck = (0..4).map(join).collect::<Result<Vec<_>, _>>()?;
    keep_busy(&mut accomplice);
    for channel in stuck {
        cluster.tasks().spawn(async move { while channel.tell(&add(7000)).await.is_ok() {} });
    }
    // Each of these runs only once the answer before it is confirmed.
    let other = Line::join(cluster.tasks(), &ann, &Padder::at(1))?;
    for _ in 0..20 {
        other.ask_within(PATIENCE, Pad(LARGE as u32))?;
    }
    ensure!(ann.status().borrow().resumes == 0, "it has lost its connection");
    Ok(())
}
